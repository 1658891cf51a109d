# Quorums of an even number of voters

Three zones cannot share four voters evenly. A shard has four during a move, and during an outage with two witnesses. So the zone with two of
them could stall it: by failing in a move ([K57](bugs/k57-zone-loss-stalls-move.md)), or by losing both disks in an outage ([K56](bugs/k56-two-empty-voters-of-four.md)).

## Moves

| Option | Result |
|---|---|
| Remove first, then promote | Two voters, so the loss of either other zone stalls |
| Replace the voter in one entry, with joint quorums while it is uncommitted | Rejected on paper. The new replica's acknowledgement would count while it still recovers as a learner, without the leader. `raft`'s configuration would also have to be undone with the entry |
| **Four voters as before, with joint quorums once that is applied** | It adds one quorum, the two voters that stay, so the rules on copies and recovery remain |

## The model

The [patch](even-quorums.patch) follows [that of the takeover](limits/demoted-node-as-second-voter.patch). It adds swaps, absent replicas with new ids, and two empty disks at once.

| Rule | Result |
|---|---|
| Swaps, with any other change of voters and any rollback | No violation and no stall in 3,000,000 seeds, with 410,000 elections that only a swap allows |
| The same, if another voter may change without ending the swap | Two leaders in one term, seed 86 |
| The same, if a learner's recovery ignores the swap's quorum | No violation in 1,000,000 seeds. The rule is kept, because the argument needs it |
| Half of the voters elect a leader when the others abstain, if they and the learners that vote intersect every quorum of the previous and pending voters | No lost entry and one leader per term in 3,000,000 seeds, with 366,000 such elections. Progress was not checked |
| The same without that condition | A leader lacks a committed entry, seed 792 |
| A confirmed takeover beside a rolled-back learner | No violation and no stall in 3,000,000 seeds |
| The same, if the learner may have been promoted | No violation in 1,000,000 seeds, because that learner waits for every voter. `confirm-disk` waives that wait and is not modelled so, and the implementation therefore refuses |

With two empty disks the model drops a packet from before the restart. Without that, a deposed leader rebuilt a replica after two of three voters were emptied,
with or without abstentions. That is beyond the bound.

## Wrong guess

Abstentions seemed to need only the voters. The expected failure itself refuted that: the zone returned before the leader had noticed the empty disks,
the leader proposed a fifth voter, and the remaining two then intersected no majority of five. So a candidate also asks the learners that a logged change makes voters.
