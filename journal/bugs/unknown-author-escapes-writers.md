# A replaced cluster accepted any write of a device that it did not know

**Found by** a tighter exemption of the simulator: seeds 4100000073 and 4100000248 with `--kinds policy,old-cluster,restore-cycle,enrollment`.

**Symptom.** A device enrolled at a restored cluster, and wrote a protected key before it had the policy. A peer relayed the write to the
replaced cluster, which lacked the author's role. A store reported it from there, and it stayed unflagged.

**Cause.** The restored cluster keeps accepted whatever had a position in a reported log.

**Fix.** A report's write counts as having had no position if the reporting store has not seen its author's enrollment. It is then checked as an
ordinary upload.

**Failed attempt.** Only for devices that enrolled after the last restore. A second restore defeated that in 2 of 600 seeds.

**Rejected.** Flagging an unknown author's write in the replaced cluster, which would also flag an owner's.

**Test.** `write_of_an_author_that_a_replaced_cluster_does_not_know_is_flagged`. The simulator's exemption is deleted.

**Cost.** The writes that follow it in its batch are checked against the current policy too.
