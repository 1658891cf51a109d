# Restores

## Problem

Steady state held under 1,361 faults in an audit, and restores did not. The hold was a barrier over the devices that the
backup listed. Three traces broke it with default settings:

- A phone that enrolled after the backup paid 900 of 1,000. The hold did not know it, and the laptop paid again.
- An owner that was removed after the backup synchronized first, ended the hold, and removed the real owner.
- If the real owner synchronized first, the hold waited for the removed device forever.

Each earlier fix had added a case: a set of excused devices, a second phase for lost writes, and a comparison of clocks to
tell whether a decision preceded a restore.

## Designs

An exhaustive model compared four designs (122 million states for the chosen one). Its numbers are steps of the shortest
counterexample.

| Design | Result |
|---|---|
| Await every enrolled device | Safe after 13 repairs, and one unused watch holds the gate. Kept for backups without an archive |
| Commits wait for the archive | Stale read in 8 unless writes wait too. Every commit then takes an object store's latency |
| Reserve money ahead | Repeats an idempotency key in 6 |
| **Await the stores that were active** | Safe, with three limits. Each of its 21 rules has a counterexample of 3 to 10 steps, and each is a test |

## Mapping the model to the code

These were argued, not measured against each other.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the generation lives | A system item in the household log. An epoch belongs to one generation, so cursors, tokens and decisions identify theirs already | A field in each cursor changes five stored formats and proves nothing more |
| The device's fence | That same item. A store reports only after it has downloaded it | A separate record can be ahead of the log. A peer could then hand the store the old log, which looks like a new loss |
| What a report is | The existing rewind and upload, then one request | A report message would repeat the merges that system items already have |
| Where activations live | A private item, so they are never reported and need no merge | A reported activation from the lost log would restart a hold that had ended |
| What an inactive store may do | Nothing until its activation is archived | Accepting its upload while withholding the log needs a second download horizon, for one archive write of gain |
| Knowing that an activation is archived | Logged, in the round that serves the store | Comparing positions each time. A new leader that cannot reach the object store would stop every device |
| Activations without an archive | None are written | They would cost each reconnect of a cluster that can never use them |
| Writes of a commit that no store downloaded | The submitter reports them, and the authority applies them when the hold ends | The old second phase made the submitter synchronize twice, and needed the clock comparison |
| A put that the cloud service repeats during the hold | Stored, and one copy is retired when a report brings the original | Refusing such puts would stop the service's writes for as long as a phone stays offline |
| Confirmations during the hold | The authority acknowledges as for a staged upload, and the device discounts positions after the hold's start | Withholding positions would stop relaying |
| Disks rolled back without a restore | A counter within the generation, raised when a store that has seen the current value diverges | Treating every divergence as a new loss restarts the hold for each late store |
| An owner during the hold | No invite, removal or policy change | The model holds only removals. A thief's invite would outlive the thief's own removal |

## Dormant households

Only a round deactivated a store, so a household that nobody used awaited its last stores after every restore.

| Option | Result |
|---|---|
| A periodic scan, or one at each leader change | Rejected on paper. It reads every household from disk |
| A restore drops the stores that were idle when the archive ended | Rejected on paper. It is safe only if the clocks of all leaders agree, and an idle node writes no end time |
| One logged horizon for each shard | Rejected on paper. A round that was prepared before the horizon and commits after it serves a store that the archive shows as inactive |
| **Each household's next deactivation in the shard's replicated record** | Chosen. The leader reads a household when that time comes and runs an ordinary round, so the model's rule is unchanged. A household without active stores leaves the schedule until its log grows |

## Wrong guesses

- Deactivation had to stop during a hold, so that no timeout ends it. It need not: the awaited set is copied when the
  generation begins, and a later generation inherits it.
- A restore could skip the stores that had been idle too long. The refresh of a store's time may be in the lost log, so
  only a logged deactivation counts.
- Removing the clock from decisions also removed the floor under the gate's time. An action that had expired before a
  restore committed on a cluster whose clock was behind. The restore's own time is now that floor, and identifies nothing.
- An unarchived grant could be dropped when ledgers merge. Its holder may already have released it, which leaves a debt.
  It is kept instead, and becomes spendable only while the shares fit the cap and the limit.
- Retiring the original of a repeated put was not enough. If the lost log had overwritten the original, the repetition
  brought the old value back, flagged. It is now retired in that case, unless it replaced something newer too.
- Replies were assumed to keep their order. A removal's reply waits for the archive and the ping behind it does not, so
  the first real cluster failed `device remove` with "the cloud did not answer the request".

## Checking the tests

One build removed eight rules at once: the fence on replies, tracking copies, the waits of removals, of webhooks and of
grants, the holds on owners and on confirmations, and the restriction of the override to the operator. The 12 tests of
those rules failed, and the other 19 passed. The remaining rules were not removed.
