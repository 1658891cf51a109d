# Reads on a full disk destroyed both commit records

**Found by** a model tester of the device store.

**Symptom.** On a full disk that also fails overwrites, the second `get` failed. Once there was room, the intact store was rebuilt.

**Cause.** A failed write of `store.commit` removes it. The next open therefore wrote `store.lock` again, which failed too. The close
then emptied that file in favor of the copy, which no longer existed.

**Fix.** The close keeps `store.lock` if it has no copy.

**Test.** `a_lock_file_that_cannot_be_written_stays_if_it_has_no_copy` failed without the fix.

**Cost.** None.
