# Baseline

The tag `baseline` is commit bba76eb. Both `storm.toml` and `storm-capacity.toml` pass on it at full size.

```sh
cargo build --release
target/release/homestate-sim run workloads/storm-capacity.toml --out /tmp/run
```

The tag was first put on 42c3fa8. That commit failed one storm in three on an idle machine: a local write returned
"database is locked", which violates P6. So the baseline already contains the changes in `reconnect-cost.md`, except
the shared scan, and later commits have little to show against it.

## storm-capacity.toml

An idle 32-core VM, the two commits alternating.

| | bba76eb | 2b4e0b5 |
|---|---|---|
| Server CPU per reconnect, ms | 5.87, 5.85, 5.45 | 5.93, 5.40, 5.24 |
| Reconnect excess p99, ms | 68, 71, 66 | 64, 58, 61 |
| Device CPU, s | 49.4, 50.1, 46.6 | 39.0, 35.3, 34.8 |

The server's ranges overlap. The devices gained a quarter from the packed index (`device-store.md`).

## storm.toml

One run each on another 32-core VM, so this is not the three alternating runs that a comparison needs. Both pass. The
lag makes the latencies of both invalid.

| | bba76eb | b5fc4a0 |
|---|---|---|
| Reconnect excess p99, ms | 1,147 | 1,436 |
| Held decision excess p99, ms | 1,277 | 1,663 |
| Online gate excess p99, before and in the storm, ms | 8.4, 11.7 | 9.6, 14.6 |
| Upload and download amplification | 1.22, 1.07 | 1.25, 1.08 |
| Server CPU, s | 169 | 187 |
| Device CPU, s | 759 | 803 |
| Load generator lag p99, ms | 12 | 16 |

The later commit is worse in every row. That may be noise, or the 12% that the packed index adds to a single live write.

Two earlier commits ran alternately on the idle VM, with a valid lag of 2 to 4 ms. Three of those six runs failed with
the locking error above. The later commit differs mainly by zstd level 1 and by the runner's use of the blocking pool.

| | 42c3fa8 | 3286a53 |
|---|---|---|
| Reconnect excess p99, ms | 1,059, 1,004, 1,104 | 894, 543, 722 |
| Online gate excess p99 before the storm, ms | 6.9, 6.9, 6.8 | 7.1, 7.1, 6.9 |
| The same in the storm, ms | 13.9, 12.1, 12.7 | 12.9, 12.4, 14.5 |
| Server CPU, s | 142, 135, 134 | 137, 134, 137 |
| Device CPU, s | 607, 580, 578 | 584, 584, 591 |

## The release

`release-0.1.0.md` has three alternating runs of 8f4d4ad against the baseline, for `storm-capacity.toml` and for a
storm without peer sync. The server's CPU per heavy reconnect fell by 9% at the median, which is less than the baseline's
own range, and its CPU in the storm did not change. The gains are in the tail and on the devices: `storm-tail.md`,
`slow-links.md` and `device-store.md`. Some of the devices' CPU gain is the runner's own.

The full storm on that commit still had 20 of its 87 slow held decisions between 26.7 and 27.5 s. So the growth of the
descriptor table, which `storm-tail.md` blames, was not the only cause. The rest was not traced.

An idle connection grew from 15.8 KB at 8df95c9, on an 8-core VM, to 16.7 KB. The cause was not traced.
