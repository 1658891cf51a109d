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
