# The refund of an escrow spend was lost after a change to a longer period

**Found by** a model tester of the gate.

**How it showed.** A device spent from its share on Monday. On Tuesday the period changed from day to week, and the spend was
refunded in full. `spent` kept the whole amount.

**Cause.** The funding of an escrow spend names only the holder's counter, so a credit could not find an ended period.

**Fix.** `\0past-spends/<budget>` maps ranges of each holder's counter to the ended period that was charged.

**Test.** `refund_of_an_escrow_spend_reaches_the_past_period_that_it_was_charged_to` failed without the fix. The script passes.

**Cost.** A new system item, written once per period that had an escrow spend, which earlier releases ignore. A period that ended
under an earlier release has no ranges, so its refunds free nothing.
