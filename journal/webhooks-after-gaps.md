# Webhooks after a restore with a gap

A webhook waits until the archive has its commit, and a restore ends every pending one as `unknown`. That covers a complete archive. After
`--new-lineage`, `--allow-gaps` or `--no-archive` the commit itself may be lost, and the gate then committed the action again and sent a second
webhook. The checker had got an exemption for that, `WebhookLost`, and the guarantees a sentence.

On three real nodes, restored from a copy of the location, a scheduled action and a retry of the service each sent two webhooks. Now each sends one
and ends `unknown`, and two actions that were submitted offline are still sent.

## Which actions the lost log may have committed

| Rule | Result |
|---|---|
| Those submitted before the restore, by their age | Rejected. An age is an estimate, and a step of the clock errs on the unsafe side |
| Those whose cursor precedes the restore | Rejected alone. Every action that devices queued during the outage would be charged and never sent |
| The same, unless this is the submission's first request | Too narrow: the gate returns a request while it is full, and the session repeats it |
| **The same, unless no other session has had a request** | Chosen. The device keeps that in memory only, so a restart errs towards `unknown` |

A held record proves nothing, because the backup or a report may have supplied it. So the restore's item lists the held actions that were new
when they arrived. A schedule that ends after the restore was not due in the lost log, and is sent. The service has no store and its retry has a new
cursor, so the cursors of its reads decide. The cost is that a new action with an old token ends `unknown`.

The simulator has no exemption any more. In 2,000 seeds from 5410000 with `--kinds restore-cycle,archive-gap,service,enrollment,fresh-from`, 5,481 gaps
lost at least 19 sent webhooks, and none repeated.

## What no implementation can prevent

Each pair leaves the same state and the same requests. The first history must not send, and the second must.

| Case | First history | Second history |
|---|---|---|
| A retry without a trace | The service submitted `r` without reads, its webhook left, and the gap lost it. The service submits `r` again | The service submits `r` for the first time after the restore |
| A location rolled back in place | The gate committed a held action and sent its webhook. The location then returned to its earlier state, and every disk was lost | Every disk was lost while the action was held |
| An earlier cluster that still runs with a valid secret | It sends a webhook that becomes due after the restore | It has stopped |

The first also covers an application that resubmits an id to a store which has lost it, and a new request that reuses a lost idempotency key. Sending
nothing in any second history would keep the promise, but then no webhook without reads would ever leave after a gap, and every ordinary restore would drop
all waiting approvals. Release 0.3.0 documented the first two cases as well. A repeat has the same `webhook-id`, so a target that deduplicates is safe.
The simulator has none of the three.

## A session that no gate has evaluated

A second model's test on three real nodes repeated no webhook after `--new-lineage` or `--allow-gaps`, with approvals, groups, sequences, schedules and retries.
It did find webhooks that were wrongly `unknown`. A request leaves with the `Hello`, so a session that the cloud turns away also counts as the first.

| The cloud's answer | Result |
|---|---|
| `UnknownHousehold` or a denial, such as that of a leaf which must wait for reports | The session no longer counts, while its process runs |
| `NotEvaluated`, from a node that finds no leader or awaits its restore | [The same](bugs/refused-session-drops-webhook.md) |
| `Unavailable`, `Overloaded`, or none | It still counts, because a leader with a commit in flight can answer the same |

The last needs a round trip before each webhook action of a reconnect.
