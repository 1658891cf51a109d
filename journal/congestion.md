# Replies behind the download, and slow links in the simulator

## Problem

The window for pushes depended on a guess: a round trip above 20 ms. Behind a local proxy a 32 kbit/s link looks fast, and a
decision waited over 15 s. Three more cases had no window on any link: a catch-up, a stream of messages below 4 KiB, and a
message above 1 MiB.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A window on every link, sized by the first acknowledgement's rate | One more round trip in every reconnect, and acknowledgements on fast links. A link that degrades later still has a large window |
| The bandwidth of the last session, or the duration of the TLS handshake | Guesses too. A busy node looks like a slow link |
| Send times in the download, to measure its queue | It detects the queue, and cannot empty it |
| A second connection beside the first | It shares the bottleneck, and its `Hello` describes a prefix that is still growing |
| The device closes the connection, and opens a paced one | Chosen. Closing is the only way to empty the buffers, resumption makes it cheap, and a fast link never gets there |

The device waits as long as a reconnect would cost, 1 s and four round trips, so it loses at most a factor of two. An
unconfirmed write does not count: during a catch-up that would cost a reconnect and gain nothing.

## `action submit`

It waited for a whole sync. Now it returns about 1 s after the gate's answer. An action's own writes follow the download, and a
caller expects to read them. So it still waits for them, unless the message that is arriving will end after the timeout. A
download of many small messages gives no such estimate.

**Wrong guess:** that the audit's action had no writes. The first version always waited for them, and its test ran for 275 s.

## The mixed cohort of `hard-to-reach.toml`

The link's minimum was right. The worst watch of seed 4104 needed 4 KB and received 23 KB, because its one chunk also had what
the phone had uploaded while the watch was connecting. With a larger upload, the watch's own confirmation also waits behind it.
From 200 ms on, a large record is now a chunk of its own, and recent writes go under the window.

Pacing the whole catch-up there was rejected: acknowledgements queue behind the device's own upload, so the two directions
would take turns.

## What the first version cost

It passed the simulator's bounds, and the fleet runner showed five faults that the simulator does not model:

| Workload | Before | First version |
|---|---|---|
| `short-sessions.toml`: worst excess, large values incomplete | 15 s, 0% | 56 s, 5% |
| `hard-to-reach.toml`, seed 4104: worst excess | 5.7 s | 21 s (38 and 25 s with two other seeds) |

| Cause | Fix |
|---|---|
| A standby connection's `Hello` announces no request, so its download starts at once. The session's routine `Settle` then waited, and each such session was replaced | That request does not count, nor one behind the device's own upload |
| A window of four fragments went into one TLS record, was acknowledged at once, and left the link idle for a round trip | A small write takes four records |
| The replacement first dialed an address that the cloud had retired | Those go last |
| A request that followed a held decision always found the whole download queued | A slow upload's previews put the download under the window, and start it after 16 KiB. Starting at the first preview raised the worst held decision from 2.6 s to 4.8, 4.9 and 5.2 s |
| The emulator kept up to 64 KiB of a closed connection on the link: 16 s at 32 kbit/s | It frees what exceeds the bottleneck's queue |

These causes come from the samples and the code. The fixes were not timed apart.

## The simulator

Running the real `Device` on a paused Tokio clock would have covered the drivers too, but its blocking pool and `select!` are
not deterministic. So the order and timing of dials moved out of the driver into `Route` and `DialPlan`. Writing the bounds
showed two faults:

- After each cut the working address went last, so every reconnect tried the unresponsive ones first: 5 s for two at 300 ms.
- Each replacement of a silent connection doubled the next one's delays, up to 64 times. That now ends at 3 s.

The first bounds failed 10 of 24 seeds, both times through the model. They allowed nothing for acknowledgements, which take
3% of a paced download, and the driver lacked TCP's keepalive, by which an idle device notices silence.

Then 96 of seeds 0 to 14,999 exceeded a bound, in five ways:

| Failure | Cause | Change |
|---|---|---|
| Up to 141 KB down for 81 KB | Storage merged a tail's records between two sessions, so the chunk had other bytes and started again | Product: a run of at least 8 records below 4 KiB, and of 8 KiB, is a chunk of one merged record. A resumption also tries that form, and may end at a transaction within a stored record |
| No decision after 7 to 9 s | The simulated driver lacked the attempt that a new action gets during the backoff. The real one gave none to an action that was sent just before a cut | The model has it. Product: an unanswered request gets one prompt attempt |
| Up to 5% too many bytes down | The log returns a device's own 150 actors, in `Seen`, the assignment and the actor table: 7.5 KB | **Looser bound:** they count as required, at the 40 bytes each that other devices already had |
| The others' writes came late | An idle device whose sessions are cut every 3 s backs off to 15 s, as it must, and nothing tells it of new writes | **Looser bound:** a wait for a push adds the documented delay after that device's empty sessions |
| The same, 3 seeds in 20,000 | The first dial had met no unresponsive address, and the dial after a cut met two: 5.4 s. A device cannot tell a cut from its node's failure | **Looser bound:** on a link with cuts, the search covers the unresponsive addresses that the device has not yet detected |

| Rejected by reasoning | Why |
|---|---|
| Chunks of 8 KiB for small records | Every catch-up would compress worse, to save a rare repetition |
| The receiver keeps the whole records of a prefix | Assignments follow the records, and packed keys precede them |
| Empty sessions that add up to 10 s reset the backoff | An idle device on such a link would reconnect six times as often |

That left 1 seed in 24,000, where compaction dropped a small record from between two large ones. So on a link that has
shown itself slow, small and large records never share a chunk. A chunk that loses a superseded write still starts again, and
so can a mixed one in the first session on a link that looks fast. Seed 32399 was cut 2 bytes before a chunk's end, within
`required_head`, which had moved. A prefix is now described without its last 16 bytes.

Then 2 of the 12,000 seeds from 40,000 failed (50799 and 51023). Their chunk had merged records and then fewer than 8 small
ones, which storage merged next. So a chunk ends before its last small records, unless the receiver holds all that precedes
them. Without that exception, a chunk of positions just below 2 KiB was never previewed, and did not fit sessions of 2,500 bytes.

**Open:** 772001 and 775694, of the 12,000 seeds from 770,000, failed with that rule before it had the exception.

The terms that were added late:

| Term | Review |
|---|---|
| 4% for acknowledgements | The link imposes 2.8%, or 3.4% with the factor of 1.2. Kept |
| 21 s for TCP's keepalive | It is the socket's 15 s and three probes of 2 s, but it was in every deadline. Now only a wait for a push has it |
| A paced queue of 2.1 s, in the unit test | It was raised from 1.5 s without need, and is 1.5 s again |

## Results

One 8-core VM, with up to five runs at once.

| Workload | Result |
|---|---|
| `short-sessions.toml`, its seed and 5203 | All met: no incomplete reconnect, worst excess 15 and 18 s, amplification 0.85 down, 0.61 and 0.63 up |
| `hard-to-reach.toml` with no cohort exempt, seeds 4104, 5201 and 5202 | All met: worst excess 4.7, 2.3 and 2.4 s, worst decision 2.9, 3.6 and 2.4 s |
| `storm-capacity.toml` at scale 0.5, server CPU per reconnect, one run each | 6.74 ms before and 6.64 ms with the first version. Behind one shared address 10.9 ms, and 8.5 ms with `routes_by_name` on a later build |

## The relay's cost

It was not reduced. Under `perf`, one run each of `storm-capacity.toml` at scale 0.5 took 10.4 ms per reconnect directly and
12.2 ms behind one address. No function stands out: `sendto`, `recvfrom` and `epoll_wait` add 0.6 ms, the second encryption
0.25 ms, and copies 0.2 ms. The relay runs on the executor, so it has no hop to another thread. At scale 0.1 a reconnect
takes 19 `sendto` calls directly, and 37 behind one address.

The commit "Relay a session's output in fewer and larger HTTP/2 frames" gathered a chunk's slices into one frame of up to
256 KiB, and let TLS decrypt in a 256 KiB read buffer. **Wrong guess:** that this would save time. Alternating, it took 9.52,
9.20 and 8.82 ms, against 8.87, 9.15 and 8.18 ms without it, while the VM was getting faster. It was removed.
It had cut the 37 calls to 32. A direct run right after the last of these took 6.27 ms, so the relay adds about 30%.

Not tried: a larger stream window, which costs memory for each slow device, and sending `Hello` before the leader has
accepted the stream.
