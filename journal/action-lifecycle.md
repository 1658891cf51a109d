# The lifecycle of an action

## Problem

In 0.1.0 the gate forgot an action that it could not decide. A device guessed when to ask again, from changes to three
items, and the cloud service repeated its request every second. Each repeat was a new action to the gate, so
`expires_in_s: 1` committed after a hold of 6 s, and a cancellation during the hold was lost. On the device, the state
was five booleans that ordered guards decoded. No single place said which changes were allowed, and a report of `failed`
could free the money of a webhook that was still running.

## Decisions

These were argued, not measured against each other.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a held action lives | Its record, an item with its content, and an entry in one index item of at most 256 | Listing the content's prefix: the tombstones of past holds would make each evaluation slower. An unbounded index is rewritten by each hold |
| A device with more than 256 waiting actions | The gate answers `Full`, and the device sends as many again as its replica shows free slots | Sending all again at each change is quadratic |
| What ends a hold | A `Condition` per entry, tested at the end of a round that wrote a system item, at most 32 actions a round | Decoding every content in each round. A new cause is one more `Condition` |
| A recall | The reply is deferred in the leader's memory for up to a second | Answering `held` at once promises a record that a new leader would not have. Logging at once puts the content in the common path |
| The permit of an action that was held | None is issued. The first process that asks gets it after a recheck, and without one the effect is `not_run` at expiry | Naming the process that submitted, which has usually ended, so that no held action would ever run |
| `get_record` | Returns only decided records | Returning holds too. Callers take a record for a decision, and the code that reports a lost commit would have skipped one that the restored log shows as held |
| An omitted `executor` | A fourth variant, `Default`, hashed as `none` | `Option<Executor>` breaks each `Action { executor: .. }` that the docs show. Taking `none` for omitted would run an effect that the caller declined |
| The content hash | Version 1's fields in its encoding, with the payload in its sorted and rounded form | Hashing the text makes a retry across the upgrade other content. Content with numbers that this rounds has a tagged hash that also covers their digits |
| A report during a pending effect | Only `succeeded` | Allowing `unknown` too, which a second report then turns into `failed` |
| An `--exec` that exits 127 | `not_run` only if it is a single command whose program is missing | Every 127: a script that has booked and then mistypes a command exits so too |
| Who waits for an effect | Only the sync that started it, outside the connection's state machine | Waiting in the exchange, which all callers share, so that each waited for every effect |

## `contested`

The device compared the live versions, and the authority the headers of all writes, so a second edit hid the first
from the device. Both now call one function on headers. A sender may omit a superseded write, and its successor does not
say what its author had seen. The authority could decide exactly for every submitter, but that adds two writes to each
commit and a comparison to each upload, on the main job. So the device takes a superseded version that it never received
for concurrent. That can mark an action whose rule was edited twice after the commit.

## Cost of past actions

Each process checked every record since a stored position for effects that a restore had made it forget, and that
position was saved only with the clock readings. It is now saved after 32 records. A removal read every record to end the
device's pending effects, which now read as `unknown` instead.

Five runs of `homestate sync` with nothing to exchange, on one node, with the data in memory and the machine loaded to
twice its 32 cores. The new build has debug assertions.

| | No actions | After 90,000 local actions |
|---|---|---|
| 0.1.0 | 18 to 27 ms | 3,241 to 9,117 ms |
| Now | 14 to 23 ms | 18 to 29 ms |

The end of a cloud restore, and the first sync of a restored store, still read every record.

## Wrong guesses

- A held action waited while any session of its submitter was still uploading, because that backlog may change what it
  read. A random schedule left such a session half open beside a working one, and the action stayed held. It now waits
  only if the device has no synchronized session.
- A restore test expected a refusal that depended on the order of syncs. The gate now decides when the last device
  reports, and since that device is connected, it can recall the share and commit.
- A commit whose submitter was restored from a backup used to end as `unknown`. If it was held, no permit exists, so it
  stays claimable until it expires.
