# An authority missed the entry of a failed predecessor in its term

**Found by** a model that read `remove_failed_driver`. A model reviewer showed it in a test of the authority, and not on real processes.

**Symptom.** A household's driver fails while a device's removal is in flight. The removal commits between two rounds of its successor,
which then welcomes the removed device. The removal's caller had got an error, and a retry of the removal ended that access.

**Cause.** A read barrier does not wait for uncommitted entries, and only the end of a round checked the log's head. So the
cached removals and holds stayed in use.

**Fix.** A round fails with `LeaderChanged` unless the log ends where the last round did. The sessions then restart with a new authority.

**Test.** `removal_that_a_failed_authority_proposed_is_not_missed_between_the_rounds_of_its_successor` failed without the fix.

**Cost.** One read of the log's head for each round.
