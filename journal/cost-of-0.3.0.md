# What the fixes of 0.3.0 cost against 0.2.0

`bench/run --systems homestate --repeats 1`, alternately on both commits:

| | de0c68a | fd4c218 |
|---|---|---|
| Server CPU per reconnect, `storm-capacity`, ms | 4.60, 4.76, 4.81 | 4.39, 4.36, 4.96 |
| Gate commits per server CPU second | 4,928, 4,682, 4,855 | 6,040, 5,975, 5,613 |
| Gate commits per second | 6,807, 6,738, 6,766 | 7,710, 7,692, 7,360 |
| Gate latency p50, ms | 8.9, 9.0, 9.0 | 7.8, 7.8, 8.2 |
| Gate latency p99, ms | 18.6, 18.6, 18.5 | 17.2, 17.4, 18.1 |
