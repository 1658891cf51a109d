# `replace-node` failed beside a second dead node

**Found by** a model tester of the operator's tools.

**Symptom.** With two of three hosts gone, `replace-node` added its node, and every run then failed at the drain.

**Cause.** The added node counted as a spare, so automatic repair marked the other dead node down, and too few nodes were active.

**Fix.** If the metadata leader cannot reach the node to drain, it makes a down node active in the same map change. The map is then as
if the drain had come first. The drain of a reachable node is still refused.

**Test.** `dead_node_is_drained_after_a_repair_has_taken_the_spare` failed before the fix.

**Cost.** None.
