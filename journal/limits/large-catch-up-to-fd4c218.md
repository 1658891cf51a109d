# A device of fd4c218 cannot take a catch-up with large required writes

This analysis is model-labelled.

A peer's log may lack a value that a pending write supersedes. A receiver must show that log, the pending write and its dependencies in one
step, or it shows a write without one that it depends on. The peer never had the value, so it cannot send that instead.

fd4c218 applies pending writes together with a log only from the one batch of `CatchUpEnd`, whose size is limited. The dependencies have no
such limit, so no change of the sender serves every case. [Parts](../bugs/positioned-relay-after-backlog-refuses.md) need an upgraded receiver.

Nothing is lost. The refusal ends when the receiver is upgraded or the peer has reached the cloud.
