# The console hid refusals and differences

**Found by** a model tester of the console.

**Symptom.** The refusal of a click was off screen. Long and binary values looked identical. An offline refusal sorted last. A
late cancellation claimed a charge after its effect had failed. A removed device could resolve a conflict.

**Cause.** The error scrolled with the page, values were cut at a fixed length, actions sorted by a time that a device's own
decision lacks, and the views ignored the outcome and the removal.

**Fix.** The error is sticky, versions show where they first differ, actions sort by their log position, the text follows the
outcome, and a removed device has no such button.

**Test.** `console_shows_a_refusal_on_a_scrolled_page_and_where_long_values_differ` failed before the fix. It covers the
refusal, long values and the removal. A later test,
`console_shows_where_binary_values_differ_and_lists_an_offline_refusal_first`, covers two more. The wording has no test.
