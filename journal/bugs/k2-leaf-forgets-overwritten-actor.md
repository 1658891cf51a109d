# An overwritten value returned because a leaf had dropped its actor (K2)

**Found by** a model's reading of the code. The test reproduced it.

**Symptom.** A leaf overwrote a value twice, and then saw more than 512 other actors. After a restore without the archive the first value
returned as a conflict.

**Cause.** A report lists superseded versions by actor, and a leaf's table drops old actors that have no live version.

**Fix.** An intact leaf has seen every write of its subscription up to the fork. If its table does not cover such a write, that write is not live
there, and the merge retires it. A write with a copy is exempt, because the leaf may show it under the other version.

**Remains.** A leaf whose index is damaged cannot tell which writes were live, so it lists none. Only the conflict is then safe. The same holds for a
write after the fork whose actor one leaf has dropped, and which another leaf returns.

**Test.** `leaf_retires_an_overwritten_value_whose_actor_its_table_has_dropped` failed without the fix.
