# A write contested a commit that its author had received from a peer

**Found by** a model tester of the clients.

**Symptom.** A phone's local commit reached a hub without the cloud. The hub's later edit under the reads set `contested`.

**Cause.** A write states what its author had only as a log position, and the commit had none.

**Fix.** A device that gets a pending record from a peer writes an acknowledgement, the delete of a system key that names the record's
version. Every replica has that device's writes in its order, so the submitter exempts those that follow the acknowledgement.

**Rejected.** Letting the submitter remember its peers, which misses a relay. Naming the record in `supersedes`, which an earlier release
takes for an omitted write.

**Test.** `write_contests_a_commit_from_a_peer_only_if_it_preceded_the_delivery` failed before the fix.

**Cost.** One tombstone for each delivery and actor with new records. A write still contests if its device runs fd4c218 or has had a
copy.
