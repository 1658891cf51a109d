# Metadata over ten years

Metadata was 44% of a 50 MB state after four years, and grew by 4.6 points a year. The target is under 25% after ten. That
figure came from synthetic action records and from purging by count, so the benchmark was first moved to the real authority
and stores under a simulated clock. The old code was not run under it.

## Summaries

| Option | Result |
|---|---|
| Shrink each record in its own item | Not built. The key and the item's overhead, in the log and the index, exceed 100 bytes |
| A fixed number of hash buckets | Not built. Either a small household rewrites nearly empty items, or a large one rewrites huge ones |
| Sorted blocks that split | Not built. After a restore two logs have split the same block differently, and a lookup in one block misses entries |
| A trie whose nodes buffer entries, and a lookup that reads the whole path | Built. Concurrent versions merge by union. A new action costs one cached lookup in a young household, and up to four in an old one |

A summary is the record with its texts blanked, and counts as one more version of it. So refunds, reports and the audit after a
restore run the same code, and nothing depends on the age. That let the simulator shrink the age to 30 ms.

| Encoding, with an idempotency key for every fifth action | Bytes an action |
|---|---|
| Rows, compressed, with the day of the decision | 34.8 |
| The varying fields in a column of their own, with the exact time | 31.7 |

The exact time came back because a merge tells two commits of one action apart by it. The goal was about 25: 14 bytes are the
two hashes, and 9 the time and the position.

The age comes from a private item with weekly marks. Storage's own marks would have cost no write, but they are per replica and
per node clock, and the simulator could not shrink them.

Wrong guess: that a receipt's summary could ignore restores, because no restore loses 90 days. Of 600 seeds with repeated restores
and a short age, 21 failed, nearly all with a write stored twice. A dropped copy now leaves a mark, since removing its summary lets
another store upload it again, and the second repair would then drop the other copy. One seed found summaries from two logs that
merged into an unsettled credit, and a later one that a position cannot tell whose summary a rewritten node holds.

## Storage

Percent of the state on day 3,650, one run each. The weekly erase moves the total by about one point.

| | Total | Index | Headers | Key columns | System values |
|---|---|---|---|---|---|
| Summaries as rows, and records of 64 KiB | 36.3 | 22.0 | 4.1 | 7.4 | 2.9 |
| Summaries in columns, a bit-packed actor table that is also the oldest run's dictionary, compressed headers; records of 16 KiB | 31.1 | 16.8 | 4.4 | 7.3 | 2.6 |
| System values above 2 KiB out of the index, and index blocks compressed by column | 27.5 | 13.2 | 4.4 | 7.3 | 2.7 |
| The same, with headers counted as stored and not uncompressed | 27.4 | 13.2 | 3.5 | 7.7 | 2.9 |
| With tombstones purged at 240 days, not adopted | 24.7 | 12.4 | 3.4 | 6.3 | 2.6 |

Of the third row's gain, the summaries that left the index are 2.3 points. Not built:

| Option | Estimate | Why not |
|---|---|---|
| Drop the superseded versions from old writes | 2 points | The repair of a repeated write reads them |
| Round the actors' positions | 0.7 | It would not reach the target |
| Pack a device's actor table, a SQLite row for each | 10 on the device | Out of time |
