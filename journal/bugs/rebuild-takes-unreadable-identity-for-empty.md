# A rebuild took an unreadable `store.identity` for an empty file

**Found by** a model developer, as a lead from the code of [a fix](unreadable-identity-blocks-repair.md). No release had it.

**Symptom.** With a damaged database and a read error of `store.identity`, the open said that both copies of the identity were lost, and
to join again. By the code, a database that lacked only the enrollment was rebuilt without it, and then overwrote the device's only key.

**Cause.** A failed read returned no documents.

**Fix.** A rebuild repeats the read after 2 s. If it still fails and the database may lack one of the file's documents, the rebuild fails
with an I/O error and changes nothing.

**Test.** `a_read_error_of_the_identity_file_does_not_lose_the_only_copy_of_the_enrollment` failed before.

**Cost.** If the disk has lost the file and one of those documents, the user must remove the file, as the error says.
