# Checks of the fixes after fd4c218

| Check | Commit | Result |
|---|---|---|
| Every bug's script, except those that need the wheel or a library build | 83f1601 | 211 of 229 exit 0, and 18 show their bug. Three of those were fixed afterwards, and the others are known issues |
| 100,000 simulator seeds from 930000000 | 83f1601 | 28 fail. [A later trace](bugs/simulator-seeds-of-restores-and-damage.md) has the causes. fd4c218 failed 1 of 150,000, but did not combine device damage with cloud restores |
| `storm-external-faults.toml` at scale 0.1 on one machine | 83f1601 | Passes the checker with 2,000 devices and 3,853 commits |
| Two rolling upgrades from fd4c218 under load and faults, with its devices, by a model tester | 10c1ced | No violation in 14,308 writes and 9,266 submissions. Restores were excluded |
| Speed against fd4c218 | 79523b4 | By the medians, a reconnect costs 4% more server CPU, within the runs' spread, and the gate commits 5% less per CPU second |
| The same | 74af8de | A reconnect is within the runs' spread. The gate commits 13% less per CPU second and 9% less per second. Device writes were not timed |
| The 153 original scripts | 381044c, with the backup fixes and the recovery of watches that followed it | 151 pass. `peer-sends-deleted-value` is a known issue, and the setup of `wrong-clocks-at-restart-reset-the-budget` was [replaced](replaced-tests.md) |
| `short-sessions.toml` and `weeks-offline.toml` at scale 0.1 | The same | Both pass the checker. `storm.toml` met [a race of the runner](bugs/fleet-runner-deletes-open-store.md) |
| `storm.toml` at scale 0.1 | 72a7d44 | Passes the checker |
| Six recorded loads with kills, pauses, one-way partitions, disk faults, power losses and a rolling upgrade, by a model tester | 72a7d44 | Five pass its checker, and one showed [a bug](bugs/disk-outage-in-checkpoint-marks-damage.md). Cloud restores were excluded. Two more runs ended with a crash of its own tool |
| 100,000 simulator seeds from 1000000000 | b71e12a | Seed 1000077869 fails |
| 100,000 simulator seeds from 1100000000 | e361ade | Three fail, and are fixed. [One fix](bugs/first-snapshot-orphans-late-voter.md) has only its seed as a test |
| Four recorded loads with cloud and shard restores, repairs and partitions, by a model tester | e361ade | All pass its checker, one only after two errors in the checker were corrected |
| Two recorded loads with power losses, by another model tester | c63783d | One passes, with 110,107 writes, 6,812 submissions and 63 power losses. In the other its tool failed on an undo record |
| 100,000 simulator seeds from 1200000000 | 4d2b973 | Two fail, and are known issues of rank 3 |
| The 153 original scripts | de0c68a | 151 pass, with the same two exceptions |
| `storm.toml`, `short-sessions.toml` and `weeks-offline.toml` at scale 0.1 | de0c68a | All pass the checker |
| `storm-external-faults.toml` at scale 0.1 on one machine | de0c68a | Passes the checker with 3,842 commits. Beside the faults below, a packet filter dropped what one server's Raft port sent and then what another's ports received, and two clocks stepped by 2 days |
| The README's two commands on a fresh clone | de0c68a | Both pass, as does `demo` of the installed command after the clone is deleted. CI tests the installed wheel outside the repository |
| [Speed against fd4c218](cost-of-0.3.0.md) | de0c68a | By the medians, a reconnect costs 8% more server CPU, within the runs' spread. The gate commits 19% less per CPU second and 12% less per second. Device writes were not timed |

The storm had the runner's own faults at the times of [`real-machine-faults.md`](real-machine-faults.md): power losses of one,
two and all servers, a pause, partitions, a slow disk and a replaced server. The partitions were not one-way, and no clock stepped.

Nearly every model tester who read the fixes found new bugs, and most found regressions, so the audit has not converged. The last
finds were in restores across several backup locations, in ledgers that merge after an override, and in `contested` after repairs.
