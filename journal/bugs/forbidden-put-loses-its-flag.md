# The cloud accepted a forbidden put without a flag

**Found by** a model tester of the fixes.

**Symptom.** Offline, a child put a rule, an owner deleted it, and the child put it again. After the upload the item had no conflict, and an action committed on it.

**Cause.** [An earlier fix](resolved-peer-conflict-returns.md). One delete marker flags all of a batch's forbidden puts of a key, but only the first was its origin.

**Fix.** Its origins are all those puts that no forbidden write of the batch supersedes.

**Siblings.** A forbidden delete between the owner's delete and the last put left that put with only a copy, which the owner's delete retired. It now gets a delete marker.

**Test.** `a_forbidden_put_is_flagged_after_an_owner_has_deleted_an_earlier_one`.
