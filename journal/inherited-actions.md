# Held actions in a copied store

**Problem.** A copy sent and ran a held action, while its original cancelled it offline and answered `refused`.

| Option | Cost |
|---|---|
| An offline cancellation answers `cancelling` | Every user loses a final answer offline, for the sake of a rare copy |
| The copy cancels what it inherited | Opening and synchronizing a copy would end the original's actions |
| The copy sends it when the caller resubmits | Applications resubmit by themselves, so the bug stays |
| The copy never sends it | Chosen. After a move, unsent actions wait for their cancellation or expiry |

The first version took every store without its guard for a copy, and so held 19 of 20 actions of a store that lost its guard at
each start. The store now records its database file's identity. A store of an earlier release has none, and sends its actions.

**Remains.** Two stores that are each given the same request id after the copy: one can cancel offline what the other commits.
