# A demoted node cannot replace a lost voter by itself

In a cluster of three, two sequences leave two healthy nodes:

1. C is dead, and A restarts. A and B should serve.
2. C pauses and is demoted, B dies, and C resumes. A and C should serve.

A rule that serves both loses a confirmed write. Each candidate was added to a copy of the model of [witnesses](../witnesses.md), with three nodes and
the joint commit ([patch](demoted-node-as-second-voter.patch)). In all of them a replica counts the learner as a third voter.

| Who may do that | Result |
|---|---|
| Any recovered voter | Loses an entry, seed 609 |
| Only one that has never restarted | The same trace: it restarts afterwards |
| Any recovered voter, and each recovery waits for the learner too | No violation in 300,000 seeds, but sequence 1 stalls, as in 0.3.0 |
| **One that the operator has confirmed, and the silent voter counts as the one old disk until it has caught up** | No violation and no stall in 5,000,000 seeds, with 9.2 million confirmations and 41 million rollbacks |

The counterexample:

    A and B are the voters, and have committed index 4. B is cut off.
    A counts the learner C, wins term 3 with its vote, and commits index 5 with it.
    C is cut off. A restarts with an old disk, and reaches B.
    A recovers from B, and B wins term 4 without index 5.

B sees exactly what it sees in sequence 1: C is silent, and A was silent and has restarted.

## Rejected without the model

| Evidence that would separate the two | Why not |
|---|---|
| B's process has exited, because its port refuses connections | A proxy or a firewall refuses them too, and B then sees the same of A. A power loss of both voters would also have to wait for C |
| A lease: A waits 20 s, and B trusts a restart within that time | Safety would depend on B's clock during a pause of its machine, and a slower reboot stalls |
| No demotion while C's kernel still acknowledges, as in a pause | It is safe, and would pass the script. But a restart beside a hung process would stall, as in 0.3.0, and behind a proxy every dead node looks paused |

## What the model corrected in the operator's rule

| First version | Counterexample |
|---|---|
| The survivor appends the promotion and takes it as committed | Both voters are confirmed across a partition, and the second overwrites the first. So it needs the learner's vote |
| A leader keeps its term | It counts an acknowledgement that the learner's earlier rollback has undone. So it steps down first |
| The rule ends when the log has three voters | It outlasted a promotion and applied to the next demotion. It ends at the first applied membership with another learner |
| It suspends the joint commit of any demotion | Another leader's demotion, of the same version, was committed without one of its voters |

The demoted node may be confirmed too, because its log can be the longer one.
