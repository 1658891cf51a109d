# Cost of each kind of request at ten times its size

The target is at most 12 times the time and the memory, before and after an erasure.

Time is the CPU time of the leader and of one connected daemon, through that daemon's next sync, so it includes background indexing.
Memory is the sum of their peak resident sizes. The backlog and the download use the `sync` command in place of the daemon, and count the leader's memory only.
Each figure is the median of three runs of a dev build with its assertions, on a three-node cluster whose 32-core machine had a load of over 100.
A run sends the requests in this order to one new household, so the state grows with the size too. The erasure removes one unrelated key first.

| Request | Size | ms | ms at 10 times | Ratio | MiB / at 10 times | After an erasure: ms | ms at 10 times | Ratio | MiB / at 10 times |
|---|---|---|---|---|---|---|---|---|---|
| Service: new puts | 10,000 | 64 | 659 | 10.3 | 108 / 185 | 79 | 849 | 10.7 | 110 / 183 |
| Service: overwrites | 10,000 | 101 | 1,206 | 11.9 | 118 / 233 | 108 | 1,309 | 12.1 | 118 / 244 |
| Service: list | 1,000 | 14 | 251 | 17.9 | 117 / 204 | 14 | 164 | 11.7 | 118 / 210 |
| Device: new puts | 10,000 | 152 | 2,113 | 13.9 | 125 / 285 | 136 | 2,044 | 15.0 | 125 / 276 |
| Device: overwrites | 10,000 | 215 | 2,573 | 12.0 | 129 / 308 | 175 | 2,618 | 15.0 | 130 / 271 |
| Device: reads of an action | 1,000 | 19 | 82 | 4.3 | 130 / 201 | 20 | 94 | 4.7 | 132 / 194 |
| Service: reads of an action | 1,000 | 7 | 41 | 5.9 | 131 / 206 | 8 | 29 | 3.6 | 132 / 196 |
| Device: writes of an action | 100 | 10 | 66 | 6.6 | 131 / 207 | 13 | 64 | 4.9 | 132 / 196 |
| Service: writes of an action | 100 | 11 | 23 | 2.1 | 131 / 208 | 11 | 28 | 2.5 | 132 / 197 |
| Device: actions of a group | 10 | 33 | 229 | 6.9 | 136 / 209 | 37 | 245 | 6.6 | 136 / 197 |
| Service: `action/list` | 100 | 4 | 12 | 3.0 | 136 / 210 | 6 | 12 | 2.0 | 137 / 198 |
| Device: backlog of actions | 100 | 29 | 193 | 6.7 | 84 / 92 | 35 | 157 | 4.5 | 81 / 94 |
| Device: download of all this | 40,000 | 64 | 455 | 7.1 | 84 / 92 | 55 | 465 | 8.5 | 81 / 101 |
| Service: deletes | 10,000 | 114 | 1,391 | 12.2 | 134 / 222 | 123 | 1,617 | 13.1 | 129 / 236 |
| Service: erase | 10,000 | 109 | 1,144 | 10.5 | 136 / 207 | 119 | 1,229 | 10.3 | 133 / 215 |

No ratio is near the 100 of quadratic work, and memory grows at most 2.4 times, from about 100 MiB at the start.
The target for time is missed by a device's transactions (up to 15), by deletes (13), by the service's overwrites after an erasure (12.1) and by one listing (18).
The cause was not traced, and the noise at this load may be as large as the excess. Not measured: a release build, the change feed, search, approvals and budgets.

## Instruction counts

Millions of instructions under `callgrind`, which the machine's load does not change: one node and one daemon of a dev build, before any erasure, in one run each. Repetitions differed by up to 13%.

| Request | Process | 10,000 | 20,000 | 100,000 | 100,000 / 10,000 | 100,000 / 20,000 (linear: 5) |
|---|---|---|---|---|---|---|
| Service: new puts | Node | 325 | 759 | 3,773 | 11.6 | 5.0 |
| | Daemon | 80 | 200 | 1,274 | 15.9 | 6.4 |
| Service: overwrites | Node | 742 | 2,705 | 12,531 | 16.9 | 4.6 |
| | Daemon | 145 | 331 | 2,345 | 16.2 | 7.1 |
| Service: list of a tenth | Node | 24 | 45 | 223 | 9.3 | 5.0 |
| Device: new puts | Node | 32 | 161 | 925 | 28.9 | 5.7 |
| | Daemon | 867 | 1,775 | 11,516 | 13.3 | 6.5 |

- The listing is linear, so its 18 was not a growth of its work.
- The node's excess is a step and no slope. From 16,384 writes on it indexes the tail, and a lookup then scans a block of the index (`TableCursor::read_entry`, 36% of the overwrites) in place of a hash map.
- The daemon's excess is real, and open. It is in the blocks of its index: `BlockBuilder::push` and `BlockCursor::decode_entry` grow 20 times or more.
- Deletes, and a device's overwrites at 100,000, were not measured.
