# Changed setups of expected failures

| Script | Error | Change |
|---|---|---|
| `stress/upgraded-erasure-stalls-on-full-disks` | It exited 2 in both runs with debug builds: 0.4.0 refused batch 98 of the setup's writes. They take up to 634 MiB, and the disks had 600 | The disks have 2 GiB during those writes. The erasure still has 90 MiB free, and the check is the same |
| `storm/small-spends-starve-recall` | Its control failed in 4 of 6 runs. The round trip of 300 ms exceeded the probe's timeout of 250 ms, which is the bug of `storm/recall-gives-up-on-slow-holder` | The round trip is 100 ms, and the small spends are 5 ms apart. The control passes, and the spend is refused after 5 s, as first reported |

## Second check

Model-labelled, by a model that did not write the changes. It read both diffs, and ran neither script.

| Script | Verdict |
|---|---|
| `upgraded-erasure-stalls-on-full-disks` | As strict. `resize_disk` sets the free space from the used bytes, before the erasure and again before the upgrade, so the first size affects only the setup |
| `small-spends-starve-recall` | As strict for its own bug: the same assertion, with 20 small spends in a round trip in place of 3. The round trip of 300 ms is no longer tried. `recall-gives-up-on-slow-holder` has that case, and is still an expected failure |
