# `restore --household` advised `cluster init --from` when a node was unreachable

**Found by** a model tester of the operator's tools, as a lead.

**Cause.** Any failure to read a node's configuration counted as replaced credentials.

**Fix.** A household's restore skips an unreachable node, as it does one that is down, and never gives that advice. A restore of shards says that the node cannot be checked.

**Test.** `unreachable_node_is_not_taken_for_one_with_replaced_credentials`.
