# Simulator seeds with a wrong `contested`, and a repair that never ended

The product was at fault in each but the last. Seeds from 2100000000 ran on 5ab0b62f, and those from 2200000000 on 1abc3f2e.

| Seeds | Cause | Fix |
|---|---|---|
| 2100002676, 2100026643 | A repair lost the index entry of an intact watch, as in seed 2000022071 | f241166a |
| 2100016046, 2100023366, 2100035681 | An undetected copy's acknowledgement exempted its original's write, as in seed 45 | 686e9784 |
| 2100008747 | The store and the cloud both lost a commit, which another device reported after the store's first sync. The guard had its reads, but they were dropped because their cursor was of the lost log | Those reads are watched from the fork, as for any moved commit |
| 2200035515 | The store lost a commit and its guard. The lost store's upload reached the log after the first sync, which was the only search for unwatched commits | Each sync continues the search for 7 days, and throughout a restore hold |
| 2100003215 | Damage destroyed the list of the store's own actors. Beside a copy, the action's own write then counted as the copy's, with the cause `write` | After a loss the device's earlier actors are of an unknown store, and give `unverifiable`. The actor that made a local commit is exempt |
| 2100031246, 2200058205 | Beside witnesses, only a leader kept its log after the copied index. A full voter that was not leading truncated entries that the other full voter lacked. Its household was damaged, so it sent no snapshot, and the other was too far behind to repair it | Every member learns the copied index, and keeps its log after it |
| 2200400936 | The clocks skipped a week, a copy answered for its device, and the watch ended before the original uploaded its write. That is a [documented limit](../docs/contracts.md#contested-commits) | The checker exempts a copied device's write that was unsent at that time. A test rejects three neighbours. A second model has [read it](replaced-tests/backup.md) |

The first five pass on 1abc3f2e. On both commits each trace is identical through the commit, the write and the submitter's damage or the
copy. The flag then has the cause that the named fix produces: `write` for the first row, and `unverifiable` for the second. The two
fixes were not applied separately. The other causes were read from the watches and the replicas' indexes, and have tests in
`lost_watches.rs` and `witnesses.rs` that failed without their fixes.

**Options that lost.**

- Continuing the search only during a restore hold. It was built, and its gap was taken for too rare to matter. Seed 2200035515 then
  reached it with no cloud restore.
- A search without an end. It would cost every store that was ever restored a scan and a write at each sync. So a store without its guard
  still misses a commit that arrives over 7 days after its first sync.
- One flag for "the list of actors is incomplete". It would stay while the store watches anything, so no later write of a copy could be proven.
- Repairing a household from an older copy and a witness's log. That is a second repair path, and keeping the log makes it unnecessary.
