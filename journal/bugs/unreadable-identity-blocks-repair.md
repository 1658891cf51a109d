# An unreadable `store.identity` blocked every repair

**Found by** a model tester of device stores.

**Symptom.** A bad sector in the file was never rewritten, and a later rebuild failed with the I/O error.

**Cause.** Only a missing file or a wrong checksum counted as damage.

**Fix.** A read that fails three times counts too. A file with the only copy of a document needed [another fix](rebuild-takes-unreadable-identity-for-empty.md).

**Test.** `an_unreadable_identity_file_is_written_again_and_prevents_no_rebuild`.
