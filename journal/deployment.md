# Deployment under an orchestrator

A node needed a copied directory, had one health check, and left the schedule of backups to the operator.

## The join secret

| Option | Result |
|---|---|
| One token for all nodes, which a running node exchanges for a certificate | Rejected. Nodes would hold the authority's key, the first three would have nobody to ask, and a revoked node could return under a new id |
| One secret for each node: its configuration and credentials | Chosen. No protocol changes, and revocation works as before. A StatefulSet mounts one key of a Secret by `subPathExpr` |

The secret lacks the marker of a new cluster, because it outlives the disks. For the same reason the manifest has no bootstrap job.

One StatefulSet for each zone would give exact zones before Kubernetes 1.35, but one `kubectl apply` would then restart a pod in every zone.

## Readiness

A check that always requires every replica to be caught up would make all nodes unready during a drain, when each gets learners. So it is
required once after the start. A shard without a leader counts for 60 s: ignoring it would pass during an election, and waiting for it
without a limit would let one stalled shard remove every restarted node from its service.

## The PROXY protocol

Accepting the header on the ordinary ports by source address fails where nodes and balancers share a network, because nodes forward to
each other's device port. So the protocol has two ports of its own.

Against sections 2.1 and 2.2 of the specification, the source of `ppp` 2.3.0 differs in four cases, which `parse_source` handles before it.
The optional CRC32C field is skipped.

## Scheduled backups

| Option | Result |
|---|---|
| A CronJob or timer that runs `cluster backup` | Rejected. It needs the admin token, and restarts an archive that the operator has stopped |
| The due time from the location's newest backup id | Rejected. One clock that was ahead would suspend the schedule, because ids never decrease |
| The metadata group's leader, with the last run in the cluster map | Chosen |

A backup that misses a shard is not repeated early. With a retry each minute, an hour's outage would displace 60 kept backups.

One run with `--every 1s --keep 1` on SeaweedFS's S3 server paused the three nodes in turn, 12 times for 4 s, during writes by the service.
Two nodes completed 36 backups. After the loss of every disk, a restore had all 1,937 confirmed writes.

## What HAProxy showed

The admin API was believed to work behind a balancer. With a node chosen for each request, `cluster status` never ended: each node answered
another's nonce with a new one. And no certificate had the balancer's name.

## The image

The test machine has no container engine. Buildah 1.28 assembled the last stage on a `debootstrap` base, and crun 1.8 then refused to run
anything: "cgroups in hybrid mode not supported". No other runtime was tried.
