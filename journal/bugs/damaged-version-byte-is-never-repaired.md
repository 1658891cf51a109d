# A damaged version byte passed for a newer format

**Found by** a model tester of device stores.

**Symptom.** With byte 63 of `store.sqlite` overwritten, every open answered that the store had format version 90.

**Cause.** The open trusted the version in a first page that had failed its checksum.

**Fix.** If the page passes once it names this release's version, it is damaged, and the store is rebuilt.

**Test.** `a_damaged_format_version_is_repaired`. It fails without that check.
