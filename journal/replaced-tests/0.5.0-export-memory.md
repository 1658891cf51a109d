# `export_loads_a_conflict_one_value_at_a_time`

It failed CI with a growth of 217 MiB, against a bound of 200 for a conflict of 100 MB. The bound lay inside the spread of a cost that does not follow the conflict.

| Conflict | Growth of the peak, MiB | Runs |
|---|---|---|
| 100 MB | 68 to 160 | 12 |
| 100 MB, after 15 s of rest | 104 to 201 | 10 |
| 400 MB | 154 to 244 | 8 |

Wrong guess: that background indexing caused the spread. The rest only lowered the starting point.

The test now has 400 MB and a bound of 380 MiB, which is below one copy of the values; the old bound allowed two. It would miss a
constant cost between 200 and 380 MiB, which the old one would have caught. The bug took 3.6 copies.
