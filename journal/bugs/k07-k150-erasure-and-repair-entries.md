# The remaining entries of erasure and of damaged stores

The verdicts are model-labelled. A seed's schedule changes with the code, so one that passes does not show that its cause is gone.

| Entry | State |
|---|---|
| K7 | Open, and not run. [A store whose own log lacks values](hub-refuses-catch-up-after-withheld-value.md) refuses a catch-up until it reaches the cloud |
| K9 | Reproduced, and open after [a failed attempt](peer-with-enrollment-sends-deleted-value.md) |
| K10 | Not run again. `docs/sync.md` describes the second connection that a request now gets behind a download |
| K11 | By design: a compaction changes the message, and `docs/sync.md` says that it starts again. Seeds 772001 and 775694 pass with `--links` |
| K12 | [Fixed](resolved-peer-conflict-returns.md) for the replaced value. The needless delete marker stays, on an item that is in conflict anyway |
| K25 | Open, and not run: [beyond 2,048 keys](write-after-destroyed-one-contests-seen-commit.md) `contested` is set needlessly |
| K32 | Fixed, in [two](reported-erasure-misses-writes-and-names.md) [parts](reported-erasure-misses-compacted-write.md) |
| K34 | [Fixed](deleted-household-keeps-action-events.md) |
| K35 | [Fixed](k35-versioned-bucket.md) for new locations |
| K36, K88 | Seeds 303 and 2800027518 pass. Neither was traced |
| K47 | Stands, by reading: without the destroyed page nothing shows whether the repetition replaced a later value, and [dropping it lost data](repaired-report-drops-repetition.md) |
| K73 | [Fixed](repair-skips-author-with-lost-enrollment.md), except for a write that is destroyed in every copy |
| K74 | [A limit](../limits/only-copy-on-a-device.md). The loss is reported |
| K75 | [Fixed](interrupted-repair-ends-offline-use.md), [except for actions](repair-ends-status-search-and-changes.md) |
| K76 | Open, and not run: [a copy by `sqlite3 .backup`](sqlite-reader-empties-store.md) counts as damage |
| K128 | Open, and not run: a page's checksum is the only one of its records, so the rest of a damaged transaction stays after a restore |
| K131 | [Fixed](peer-shows-forbidden-write-unflagged.md) |
| K150 | Open. The refusal protects [a value that the cloud may need](peer-sends-deleted-value-after-cloud-sync.md); encrypting that for the cloud was not tried |
