# The platform boundary, suspension and ARM

**Problem.** Unix calls were in 19 files of the device library, its tests ran only on x86-64, and a handle could release its lock
only by closing.

## The boundary

| Option | Result |
|---|---|
| A trait for the file system, as the nodes have | Not built. SQLite opens its own files, so a second implementation needs a VFS anyway |
| A crate of its own | Not built. Nothing else would use it |
| One module per platform, chosen by `cfg`, and a test that searches the other modules | Chosen |

Tokio's timers, the portable parts of `std::fs`, mDNS and the TCP code of `homestate-net` are still outside it. Windows has all four. A browser has none.

`Connection` has the code around a step that the simulator used to repeat. That copy lacked the filter for keepalives and the reset of the
silence after a step, and sent its own request for heartbeats. The loop that dials and hedges still has two drivers, over one `DialPlan`.

## Suspension

Closing and opening again would have been a few lines. But the new handle forgets its reads, so a put after the resumption
would overwrite a value that its caller has not seen. So the store closes its files in place, and counts the resumption as a rebuild, which ends
old sessions and compares the actions with their guard again.

The first version deadlocked after a failed write of the lock file: an `if let` kept the file's new mutex during the rewrite.

## ARM

CPU time of a build of the library's tests for one target, once each, on a loaded 32-core VM:

| Build | CPU time | Under `qemu-user` |
|---|---|---|
| `opt-level = 1` | 23 min | The unit tests take 3 min, and 17 of the replication tests 5 min |
| Only SQLite optimized | 7.5 min | About 2 s for an action test |

So CI builds without optimization and runs a part. With 70 action tests armv7 took 16 CPU minutes, so the stage has fewer. The only fault on 32 bits was in a test's helper, which took `usize` for 8 bytes. The test of mDNS
found no peer under `qemu-arm`, which [lacks `IP_MULTICAST_IF`](bugs/k82-no-discovery-under-qemu.md). It and the other peer tests, which have real timeouts, are not in that stage.
