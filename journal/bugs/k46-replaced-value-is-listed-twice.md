# A conflict had the replaced value twice (K46, and the markers of K48)

**Found by** a model tester of restores.

**Symptom.** Both the lost and the restored log had flagged a forbidden write, and its author had overwritten it. In 3 of the 6 orders of the
reports the replaced value was there twice.

**Cause.** The restored log's marker went only if one report covered every other version of the item. None covered the overwrite.

**Fix.** A report's scan also retires a rule's marker that equals one from an earlier log.

**Test.** `value_that_both_logs_have_returned_is_listed_once` failed without the fix.

**Cost.** That scan compares the values of such markers.
