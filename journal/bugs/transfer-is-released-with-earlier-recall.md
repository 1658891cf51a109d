# A recipient released an offline transfer because of an earlier recall

**Found by** a model tester of the gate.

**Symptom.** A peer delivered a recall to 225 and a later transfer of 100. The share was 225, and neither device could spend the 100.

**Cause.** The recall applied to the whole balance, including transfers that the authority had not seen.

**Fix.** It spares what `\0received/` does not list, unless the authority would recall that too: from a revoked or replaced holder, or
while the shares exceed their ceiling.

**Test.** `recall_spares_a_transfer_that_the_authority_has_not_seen_unless_it_would_recall_that_too` failed without the fix. The script passes.

**Cost.** An fd4c218 leader lists no transfers, so its recall of a mere excess spares all of them while a donor's counters are pending.
