# A steady upload refused every action with `on_unavailable: refuse`

**Found by** a model tester of [the fix that caused it](refuse-action-held-behind-large-write.md).

**Symptom.** A device saved 150 KB ten times a second on a fast link with a round trip of 400 ms. Each such action waited 5 s and was refused.

**Cause.** Over 128 KiB of unacknowledged bytes counted as a waiting upload, although they had left.

**Fix.** That limit grows by the bytes that were both sent and acknowledged in the last 3 s. A batch that took longer adds nothing.

**Test.** `action_that_must_not_be_held_follows_an_upload_that_recent_throughput_covers`, which failed without the fix.

**Cost.** It is an estimate, whose errors needed [another fix](refuse-action-held-after-its-acceptance.md).
