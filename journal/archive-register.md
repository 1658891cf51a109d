# One archive register

## The problem

Release 0.3.0 had 11 known issues and several leads about backup locations. A restore compared its location with up to
eight others, through replacement markers, restore records, successors, dismissals and pings. Each inferred a history from
what was missing, and each fix added a case that caused the next bug. Two of the issues repeated a webhook, and one lost
confirmed service writes after 5 s of an outage. None of that code ran in the simulator.

## Options

| Option | Result |
|---|---|
| More comparisons | Rejected. A copy whose original is gone has the same bytes as the archive of a lost cluster |
| A register at every location | Rejected. No conditional write spans two stores, so a silent one still decides nothing |
| One register, and an explicit waiver for everything else | Chosen. An exhaustive model passed 7.3 million states, and had a counterexample for each of its 20 rules |

The rules are in [`register.rs`](../crates/homestate-backup/src/register.rs) and
[`procedures.rs`](../crates/homestate-backup/src/procedures.rs). The simulator runs both, and has a
[trace for each rule](../crates/homestate-sim/src/simulate/register/tests.rs). Its data path is a model: logs are sets of
actions, and it has no Raft, device or shard restore. Real clusters test those. With each of the four conditions of
`require_restorable` removed in turn, both its trace and the random seeds fail.

The cost is availability. In an outage of the archive the service's writes get 503.

## Decisions that the model left open

- **The register is the commit point.** A stop or a move appends its record, and the cluster map follows. The leader of
  shard 0 polls, so an interrupted command completes, and a survivor with an old map finds the current archive.
- **The lineage id is the prefix of the service token.** A file of its own could be copied without the token. A directory
  with the new token and the old id would then restore an abandoned archive without a waiver.
- **A waiver is one record of the map.** It names the abandoned archive, whose setting then reads as stopped. With two
  records, a shard could restart its session between them.
- **Pending webhooks end eagerly.** Ending them at dispatch, by their commit time, was shorter. But a paused effect can
  expire as `not_run`, which is false if another cluster has sent it. A shard without a session has no record of its own
  sweep, so `resume-outbox` refuses until the command has swept every shard.
- **Only a move holds back every answer.** In a first backup each shard waits from its own upload on, and `active`
  follows the last one. Otherwise a large first backup would stop the service's writes for its whole length.
- **A shard restore reads only the archive, if there is one.** Reading elsewhere needed a second kind of fence.
- **A household restore has two proofs** that a location has its last log. Either the location has been the archive ever
  since, or it has the deletion and the shard has taken no generation since. Anything else is a gap.
- **An S3 location's name includes its endpoint,** because a replicated bucket usually keeps its name. So nodes with
  different endpoints for one store get a refusal, and no wrong restore.
- **The recovery key is derived from the authority's key.** A random key in a file would differ between copies of the
  directory that predate it, and the last backup would decide which one works.

## What failed

The simulator's first 20,000 seeds found three bugs in my additions to the model:

- `backup` restarted an archive whose register was missing, to repair it. An emptied location had lost another cluster's
  claim, so two clusters confirmed. Only a damaged register is now repaired, under the location's ownership.
- Any later record of another cluster counted as a claim. A location that was emptied and reused fenced its earlier cluster
  for good. A claim must be of the same lineage.
- Two concurrent starts drew one archive id. A move took the loser's location for another name of the archive, and left
  the real one active. It now compares the canonical names.

Tests of real clusters found these:

- The map's record was first named `lineage`, which the consensus crate already uses for its incarnations. Every restore
  was refused. The map's keys have no registry.
- The poll logged a replacement after its change of the map, and the supervisor cancelled it on that change.
- Without the comparison of names, a backup took the empty mount point of the archive for a new location.

## The stream's length

Two answers of 412 used to mean that the store lacks `If-Match`. Now one probe decides that: a 400, a 501, or a 412 for
the tag that the object still has. S3's reference gives 412 for a mismatch and 409 for a concurrent write, and
`object_store` retries the 409 and maps a 404 to 412. A write that finds less than the last length reports a rollback. In a
directory that costs one read for each segment.

## What remains

A location that is rolled back in place and read before a node notices. A target that ignores signatures. Devices can
reach an earlier cluster after a waiver.

A shard that is stalled during a waiver, and has no session, keeps its pending webhooks. By reasoning, not by a test, that
repeats none unless another cluster has had a waiver too. An archive is `active` only once every shard has a session, and a
shard that is added later confirms no household before its own. So no restore without a waiver has that shard's households.

The loss of every disk between a move's `closed` and `active` records needs a waiver, although the previous location lacks nothing.

## A second check on the real programs

Moves and stops were interrupted by kills and pauses, under a recorder of service writes and webhooks. It found three bugs:

- A stop that 0.3.0 had not marked at its location stayed unmarked after the upgrade. A restore then needed no waiver, lost
  208 of 234 confirmed writes, and repeated webhooks. The leader of shard 0 now writes those marks.
- A shard that was recreated on its witness counted as having a replica, so its loss was missing from `gaps`.
- A directory without `authority.json` can revoke a token, and cannot update the stored copy. `recover-directory` returned the
  revoked token. Backups now hold the accepted hashes, and the command replaces a token that is not among them. Refusing the
  rotation was shorter, but it would block the response to a leak.

The 404 of `restore --household` appeared only beside `backup --keep`, which deletes a deleted household's last backup. None of
426 restores had it beside backups that did not prune.
