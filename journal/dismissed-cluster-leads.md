# Leads about the cluster that are no bugs

The verdicts are model-labelled.

- **A dead voter stalls the shards of a new cluster.** Two empty voters beside a silent third see the same in a new cluster and after
  the loss of two disks. In the second case a start would answer 404 for households that the third still has. `docs/consensus.md` states the wait.
- **A node that was safe to stop is a voter by the time of a late stop.** `safe-to-stop` reads a status and reserves nothing, so any later
  failure or repair outdates its answer. A reservation would suspend a dead node's repair for as long as the operator takes. The documented
  command stops the node at once. A later stop loses nothing: it is a [restart beside a dead node](limits/old-disks.md).
- **Delivery to 600 change streams is slower than on fd4c218.** That run compared different build profiles. With release builds, one
  node and one household, a put reached all 600 streams in 45, 61 and 50 ms on fd4c218, and in 46, 46 and 51 ms on 225c0ee. Each figure is
  the median of seven puts, and the runs alternated on a loaded machine.
