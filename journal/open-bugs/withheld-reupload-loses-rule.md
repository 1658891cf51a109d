# After a cloud restore, a new device's report erases an owner's confirmed rule on every replica, by a member's forbidden delete that is never flagged

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/upgrade/withheld-reupload-loses-rule.py`.

- Rank: 1
- Regression: no

**Promise.** B1, ACT-15, and docs/restore.md: "A reported policy or removal flags the writes of the hold that it forbids, and the values
that they replaced return beside them." It is another input of `upgrade/restore-bypasses-writers`.

**Trigger.** The restore loses an owner's rules and a later `writers` policy. An offline member, who has the rules but not the policy,
overwrites one rule and deletes another. A newly joined device catches up from the member as a peer, and reports before the owner. The
overwritten item ends as `[<deleted>, member]`, and the deleted one is absent with no flag. The owner's intact store had both values, and
drops them when it reports.

**Cause** (from reading). The peer catch-up withholds the values that the pending writes supersede (store/withholding.rs). The new
device's reupload makes the restored log know those versions without their values, so the owner's copies are skipped as duplicates.
`Recheck::copy_values` searches only the log, and `flag_remaining_puts` skips an absent item.

**Repeats.** 3 of 3. The control (the owner reports first) keeps both values.
