# Upgrades

## What CI runs

| Test | Covers |
|---|---|
| `backup/upgrade-whole-household.py` | Each release, and all three in turn: unsent writes, held actions, shares, guards and a pending webhook. Then a restore from the old backup and the continued archive |
| `backup/upgrade-interrupted.py` | The same from each release, with the new nodes and devices killed at each sync and rename |
| `backup/upgrade.py`, `archive-upgrade.py`, `ledger-upgrade.py` | Mixed releases, the locations of lost clusters, and budget periods |
| `test_code_blocks_of_the_previous_release` | The shell and Python blocks of 0.3.0's docs and its example assistant run unchanged, and its Rust blocks compile |

strace counts calls per thread and per call, so the kills reach most steps of a migration and not every interleaving. A node is killed at
its first 12 steps only.

## `cluster up` was not ready after a kill

An audit saw that once in four upgrades from 0.3.0, and kept no output. I suspected an election or a witness. A loop of one upgrade and four
kills and restarts, with a release build on a loaded machine, showed something simpler:

| The next `cluster up` starts | Loops that failed |
|---|---|
| Right after the SIGKILL | 8 of 12 |
| Once the killed nodes have exited | 0 of 12 |

A killed node keeps the lock of its directory until the kernel has freed its memory. Its successor exited with "another process has opened", and so did
`cluster up`, for which the audit kept waiting. The upgrade had no part in it. A node now waits up to 5 s for the lock, and 0 of 12 fail (dev build).
