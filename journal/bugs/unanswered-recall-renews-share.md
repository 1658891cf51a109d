# A device that had not answered a recall spent its remaining share repeatedly

**Found by:** a model tester of the core, by reading. A model auditor reproduced it.

**Symptom:** A device held 400, and a new split left it 100. It stored that recall without releasing the rest, which takes a crash
between the two or a sync while the guard cannot be read. Offline, it then spent or transferred 100 four times, and `local_share`
stayed 100. The money was still reserved for it, so the limit held, but the new split did not.

**Cause:** The usable share is the lesser of the balance and the recall's target. A debit lowered only the balance.

**Fix:** A spend and a transfer first release what is recalled, in the same transaction.

**Tests:** `share_that_an_unanswered_recall_leaves_is_spent_once` and `…_is_transferred_once` in
`crates/homestate/tests/actions/guard_failures.rs`. Both failed before the fix.

**Cost:** Each escrow spend reads the household's ledgers once more.
