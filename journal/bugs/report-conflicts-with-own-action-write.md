# A caller's write conflicted with its own action's, behind a long download

**Found by** a model tester of the gate.

**Symptom.** An action wrote `trip/17` and committed ahead of the download. Its caller's report wrote the key again, and both values stayed.

**Cause.** The implicit basis named only versions that the replica showed.

**Fix.** The decision names the versions of the action's writes. The store keeps them in memory until they are downloaded, and the
caller's puts, deletes, imports, reports and local commits supersede them. A chunk that delivers such a version reapplies the pending writes.

**Risk examined.** A gated write that superseded a version which the cloud lacked once made replicas diverge. Here the cloud lacks it only after
a restore, and it then returns by a reupload. `replicas_converge_if_a_restore_loses_a_commit_that_was_superseded_before_its_download`
runs 902 schedules of interrupted syncs. Some end in a conflict, and none diverges.

**Rejected.** A retirement by the authority resets the household's change feeds. A second write after the download can revive a value
that another device has deleted.

**Test.** `write_supersedes_its_callers_commit_that_is_not_downloaded` failed while reports still dropped the version.

**Cost.** One hash lookup per write without a token. A peer that gets the later write first shows a conflict until that write has a
position. Clients without a caller have no identity, so their writes still conflict.
