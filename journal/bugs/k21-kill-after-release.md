# A kill between an action's release and the socket (K21)

**Found by** a model's reading of [an earlier fix](crash-holds-unsent-refuse-action.md).

**Claim.** An action with `on_unavailable: refuse` stays held, and commits late, although it never left.

**No fix exists.** The release must be durable before the request leaves, or the next process could refuse an action that the gate has committed. A disk write and
a socket write cannot be atomic. So a kill just before the socket and one just after it, with the request lost on the link, leave the same store and the same log.
The second action has left, so only the gate decides it, and it commits if its contract holds. The next process must treat both alike.

The caller has got no answer in either case. `expires_in_s` bounds how late the commit can be.
