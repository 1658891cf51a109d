# `restore --stalled-shards` took 176 s for 1,000 shards

- **Found by:** a model tester of the operator's tools.
- **Cause:** The command recreated one group at a time, and from about the 275th on each took 100 ms with idle CPUs.
- **Fix:** It recreates 32 at once. Three nodes with 1,000 empty shards, in the dev profile at a load average of 115, took 101 s against 180 s, in one concurrent run of each.
  The recreation now ends after 19 s, and ended after 86 s with the release build of the previous code.
- **Failed attempt:** The same change was dropped earlier, after runs with 300 shards, of which most precede the slowdown.
- **Test:** None times it. The tests of shard restores cover the result.
- **Remains:** The shards' own restores take the other 80 s, and slow from 18 to 10 a second. A profile of the survivor is flat. It opens about 25 segments of the
  archive's streams for each manifest that it reads, and handles a list of all shards at each change of the cluster map, so that part is probably quadratic.
