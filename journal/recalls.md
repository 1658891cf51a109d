# How long a spend waits for a recall

## Problem

When the free pool was short, each holder was asked for its proportional part of the shortfall. So the slowest device
decided the spend, and a phone that had vanished without closing its connection cost every such spend 5 s.

## Options

`tight-budget.toml` on an 8-core VM, one run each. The rows after the second ran at the same time, on shared cores. The
unkept rows were one-line changes to `rebalance_shares` and `release_for_spend`, and were not committed.

| Scale 0.2, 60 s, about 355 samples | Connected p90, ms | Connected p99 | Commuting p99 and maximum | `over_budget` |
|---|---|---|---|---|
| Criterion | 40 | 140 | 300 and 700 | |
| Before | 134 | 139 | 5,008 | 34 |
| **Own release, the whole shortfall from each holder, and a ping timeout** | 29 | 136 | 268 | 29 |
| The same again | 31 | 136 | 272 | 33 |
| Without the submitter's own release | 41 | 135 | 265 | 31 |
| With proportional recalls | 31 | 141 | 396 | 29 |
| With a quarter of the unspent limit kept from explicit targets | 22 | 138 | 278 | 31 |

| Scale 0.4, the full 120 s, seed 4711, 1,345 samples | | | | |
|---|---|---|---|---|
| Chosen | 29 | 139 | 263 and 310 | 251 |
| With that reserve | 20 | 137 | 138 and 330 | 265 |

The connected p99 is a spend that needs the watch's share: its 120 ms round trip, and two commits.

**The reserve is not kept.** It moves money back before it is needed, as the automatic split already does. But it gives
devices less than an owner's explicit split names (total coverage 0.99 against 1.03), so such a split of a tight budget
would never complete. Denied offline spends were not counted for any row. The chosen options change no target, and
empty a connected holder's share for about one round trip.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shows that a holder is gone | A missed ping | A missing release. A recall that is withdrawn before the device applies it has no answer, and the device would stay excluded |
| Where that is remembered | In the session, until the late answer arrives | In the ledger. A new leader has new sessions, so it has nothing to forget |
| The order of the holders | All at once | The fastest first. A vanished one would add its timeout to the next one's round trip |
| The submitter's release | An ordinary write just before the request. The authority grants nothing between the two | A field of the request would be a second path for the holder's counters |

**Wrong guess:** asking each holder for the whole shortfall would be the main gain at p90. With the submitter's own
release in place it shows only in the tail.

## The rules

| Event | Effect |
|---|---|
| A gated spend exceeds the free pool | The submitter sends its own release with the action, and every connected device is asked for the rest. The action is refused once they cannot cover it, or after 5 s. A new leader first gives devices 2 s to reconnect. The amount of a held spend is granted to no device, or if it needs an approval, not to its submitter |
| Other spends draw on the pool during a recall | The connected devices are asked for the whole amount of the waiting spends |
| A device does not answer a recall | After four of its round trips, and at least 250 ms, it counts as disconnected until it answers. Transfers extend that time, and it is at least twice the duration of its last ping |
