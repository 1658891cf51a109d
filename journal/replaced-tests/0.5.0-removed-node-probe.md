# `test_added_node_is_ready_once_it_has_its_replicas`

It failed CI once: the removed node's `/readyz` still answered 200 when `remove-node` returned. The command promises that the remaining
nodes refuse that node, which learns of its removal by itself. The test now waits for the 503, and then makes the same assertion.
The delay was not measured, and nobody else has checked this change.
