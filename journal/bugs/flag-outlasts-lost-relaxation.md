# A flag stayed after the report of the policy that allowed its write

**Found by** a model tester of restores, as a lead. A model developer repeated it with separate processes.

**Symptom.** An owner restricted a prefix and then lifted the restriction, and a restore lost both changes. If an offline member's write and the
first policy arrived before the second, the item stayed in conflict with its old value. In the other four orders of the three reports it had only the member's value.

**Cause.** A report added the markers that its policy required, and retired none of a policy that it replaced.

**Fix.** After a report of a policy during the hold, the authority scans the log for the keys with a write that a remaining policy or removal may
forbid. It retires the markers that rules have caused on every other key since the restore. The lost log's own markers stay, so a write that
preceded the relaxation there stays flagged.

**Test.** `last_lost_policy_decides_the_flags_in_any_order_of_the_reports` failed without the fix, and all six orders agree on the real programs.
Three further tests keep the flag of an earlier write, of a removed device's write, and after a damaged report.

**Cost.** Up to two more scans of the log for such a report, if rules have caused markers. A retirement resets the change feeds.

**Limits.** [A later fix](flag-outlasts-late-relaxation.md) covers overrides and repaired stores, and lists what remains.
