# Paging on a device

Values are stored in the order of their writes, in compressed records of 64 KB, and a list reads them in key order. The API
fetched 256 items at a time, so with random keys nearly every item cost a decompression. All figures are single runs of
`scripts/measure-growth.py` on an 8-core VM, with 110,000 items of 400 bytes unless they say otherwise.

| Step | Result |
|---|---|
| Before | `list` 6.0 s and 301 MB, through a daemon 6.5 s and 345 MB. `conflicts` 3.6 s and 526 MB |
| Read ahead 4 MiB, and close the store while each page is printed | About 40 s for 1,100,000 items. Closing the store also discards the read-ahead |
| Read ahead 16 MiB, and close the store only if the output blocks for 200 ms | 0.8 s, and 15 s for 1,100,000 items. The daemon took 130 MB |
| The command asks for 1,000 items a page, not 10,000, and the process has two malloc arenas | The daemon takes 60 MB. With 500 MB of 4 KB values and HTTP pages, the arenas alone took it from 112 MB to 85 MB |

Wrong guess: that bounding each page bounds the daemon's memory. Each request may run on another thread, and each thread's
arena kept its own peak.

`conflicts` has no read-ahead, and is the worst remaining growth: 39 times as long for ten times the items.

An export through the daemon used to be built in memory under the writer's lock. Streaming it under that lock would let a
slow client block every write, and spooling it would fail on a full disk, so it reads a snapshot on a connection of its own.
An import is one transaction, so it is spooled before it takes the lock.
