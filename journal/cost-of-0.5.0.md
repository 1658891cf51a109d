# What the fixes of 0.5.0 cost

`bench/run --systems homestate --benchmarks reconnect,gate --scale 0.5 --repeats 1`, alternately on 06cc3c67 and
41e12375, three times each, on an otherwise idle machine with 32 cores. 41e12375 has the first fixes of every area.

| | 0.4.0 | 41e12375 |
|---|---|---|
| Server CPU per reconnect, ms | 5.42, 5.94, 5.76 | 5.90, 5.88, 5.64 |
| Gate commits per server CPU second | 3,734, 3,504, 3,367 | 3,803, 3,575, 3,679 |
| Gate commits per second | 9,098, 8,934, 8,834 | 9,207, 9,038, 9,123 |
| Gate p99, ms | 10.35, 11.06, 11.59 | 10.35, 10.72, 10.49 |
| Device CPU per gate commit, ms | 1.49, 1.55, 1.58 | 1.47, 1.54, 1.50 |

Every median is inside the range of 0.4.0, or within 0.3% of it. These runs have no escrow effect, command, erasure or
archive. The files in `bugs/` and `write-basis.md` have the costs on those paths.
