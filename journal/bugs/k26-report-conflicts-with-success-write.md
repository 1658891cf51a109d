# A report's write conflicted with the `writes_on_success` that it applied (K26)

**Found by** a model developer, who listed the ways in which one writer conflicts with itself.

**Symptom.** An action had `writes_on_success` of a key, and its caller's report of `succeeded` wrote that key too. Both values stayed.

**Cause.** The report's writes were saved first, and neither basis could name the other write.

**Fix.** If they share a key, the report applies the `writes_on_success` first, and its writes supersede them. That needs the submitting caller,
or `overwrite` on the submitting device. Any other reporter was never given the value, and keeps it as a conflict.

**Siblings.** The cloud service, local commits, webhooks, a repeated report, and another device's concurrent report. The submitter now applies
the writes of a webhook in this case, and the authority retires a second copy, as after two reports.

**Test.** `write_of_a_report_supersedes_the_success_write_of_its_action` and the two tests after it. The property test has this kind of write
too, and failed through six interfaces without the fix.
