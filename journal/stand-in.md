# The stand-in and scale on real machines

## Problem

One machine cannot show whether servers scale: its 20,000 devices saturate the cores before the servers do. These runs
use separate virtual machines (AMD EPYC, 4 GiB for each core). Traffic goes through tunnels that use the machines' own
cores, with a round trip of at least 2 ms. The machines' speeds differ by up to a factor of 2, and some lost up to a
third of their time to other guests. The current figures are in `docs/scale.md`.

## Decisions

| Question | Choice | Why |
|---|---|---|
| How do the machines coordinate? | They share only a start time. | It needs no control connection. The price is a margin on the setup time, during which most machines idle. |
| Where does the checker run? | In each worker, on its own households. | A household's history is 3 to 7 MB, about 17 GB in all. A worker's result file is under 100 KB. |
| How is a zone lost? | SIGSTOP for 35 s, then SIGKILL, and a restart 10 s later. | A kill alone resets the connections, which tells every peer at once. A real zone goes silent. The paused machines' kernels still accept connections. |
| What is a one-core server? | One process pinned to one core of a two-core machine. | On one-core machines the tunnel took more CPU than the server (21% + 16% against 32%, and 23% stolen). |
| How is the knee found? | One run with six waves of rising rate, each with its own households. | One setup in place of six. Earlier waves stay connected, as in a real storm. |

## Rehearsals of the stand-in

| Machines | Commit | Households | Setup | Verification | Longest gate wait during the zone loss | Checker |
|---|---|---|---|---|---|---|
| 1, loaded | cf8b423 | 10 | 32 s | 35 s | no sample hit the failover | no finding |
| 3 servers, 9 for devices | cf8b423 | 250 | 134 to 262 s | 96 to 125 s | 1,027 ms | no finding |

The second has the full run's data on each machine: 4.4 GB on a server and 3.2 GB for 28 households' devices, whose
worker took about 1 GB of memory. They led to these changes:

- A host waited out `verify_timeout_s`, so a safe timeout wasted machines. It now stops at SIGTERM.
- A worker whose setup was late exited, and its households went unchecked. The run still fails, but they are checked.
- Each host polled the cluster's status every 50 ms after the cold start, and each poll queries every node. The interval
  now grows with the cluster. This was found by reading and not measured.

