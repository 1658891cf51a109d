# Start records during a backlog

**Problem.** One step wrote the start records of every permit that had arrived, up to 256. A crash while 3,000 held actions drained
left 455 `unknown` and charged, of which 132 never ran.

| Option | Result |
|---|---|
| A small default capacity | It still marks effects that never ran, and limits handlers that wait for a network |
| Write each record when the previous effect has been handed over | Chosen. A single action still shares the commit of its decision |

One run each on a loaded machine, 1,500 held actions and `serve --exec`, killed after 500 effects:

| | `unknown` | `not_run` | First 500 effects | The rest |
|---|---|---|---|---|
| 0.3.0 | 252 | 0 | 5.2 s | 14.8 s for 1,000 |
| One record at a time | 2 | 251 | 23.6 s | 31.9 s for 750 |

**Cost.** Each queued effect has its own commit and guard write, and waits for the steps that store outcomes, each of which visits every
unfinished action. Effects that had only their permits at a crash end as `not_run`, and are refunded.

## Removing that cost

The runner now writes up to 16 start records in one step, and waits until their tasks run before it writes more. Outcomes that wait for
the coordinator's lock share one step too. The two changes were not timed separately. The first version could take other calls'
results and return without storing them, so 1 in 100 simultaneous submissions answered before its outcome.

The same backlog, one run for each figure, at a load average near 200 on 32 cores. CPU time is the daemon's, without its children:

| | Disk syncs | User CPU, s | System CPU, s | `unknown` after the kill | Of those, never run |
|---|---|---|---|---|---|
| 0.3.0 | 5,503 | 2.5, 2.6 | 1.1, 0.8 | 250 | 0 |
| One record at a time | 18,150 | 11.4 | 8.2 | 1 | 1 |
| Groups | 3,288 | 2.6 | 4.6 | 40 | 13 |

The children's CPU time rose from 3.5 s to 15 s with either. That and the system time are probably the supervisor that each `--exec`
handler now has, which was not measured alone.
