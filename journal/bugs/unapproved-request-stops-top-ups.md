# An unapproved request stopped every device's top-up

**Found by** a model tester that checked recorded histories.

**Symptom.** A member asked for 8,000 of 10,000. Until an owner answered, no device's share was refilled.

**Cause.** The split withheld the amount of every held spend from all devices, also one that nobody had allowed.

**Fix.** A spend that needs an approval counts only against its submitter's share.

**Siblings.** So does one that waits for a dependency, its group or `fresh_from`, and needs an approval afterwards.

**Test.** `unapproved_spend_withholds_money_only_from_its_submitter` failed without the fix.

**Cost.** An approved spend may need a recall, and is `over_budget` if the devices that hold the money are offline. That is the open bug
`approved-spend-is-granted-away`. Undoing this fix is worse: any request would again stop every top-up for as long as nobody answers it.
