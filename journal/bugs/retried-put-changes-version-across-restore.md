# A put that was retried during a hold got another version

**Found by.** The simulator (seed 427). A model's audit then reproduced it on real processes.

**Symptom.** The cloud service repeated a put with its `request_id` before a store had reported the first. It got a
second version, which could return beside a write that had replaced the first.

**Cause.** The restored log lacked the receipt, and the hold stored the write again.

**Fix.** During a hold, a service write whose `request_id` has no receipt gets 503. The removal of duplicates remains
for reports after an override.

**Test.** `repeated_put_waits_for_the_report_of_its_first_version`, which failed without the fix. The two tests of the
removal of duplicates override the hold first.

**Cost.** During a hold the service can make new writes only without a `request_id`.
