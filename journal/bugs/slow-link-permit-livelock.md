# A device effect never started if its action took over 10 s to upload

**Found by** a model tester of the gate, with a write of 100 KB at 48 kbit/s.

**Symptom.** The action committed, and the device uploaded it again and again.

**Cause.** A permit counted from the queueing of its request, and each renewal was the whole submission.

**Fix.** A permit counts from the last step in which its request was still queued. If a large action's permit is late even so, a small
lookup follows. The authority's times in the two replies bound how long before that lookup the permit was granted, so it still lasts at
most 10 s from the check of the reads. If that clock has not advanced, the device renews instead. Such renewals go one at a time, so
that none delays another's lookup. The protocol is unchanged.

**Test.** `effects_start_although_each_upload_outlasts_a_permit` failed without the fix. `permit_whose_reply_is_late_starts_no_effect`
passes either way.

**Cost.** One round trip more for such an action. Of several that are uploaded together, all but the last are uploaded twice.

**Not built.** A renewal without the writes: a restored gate that lacks the commit would take it for a new action, and the reads may be
as large.
