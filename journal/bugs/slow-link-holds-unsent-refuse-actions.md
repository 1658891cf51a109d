# A slow link held actions with `on_unavailable: refuse` in its send buffer

**Found by** a model tester of [the scaled window](refuse-actions-need-round-trip-each.md), which caused it. No release had that window.

**Symptom.** Of 60 actions of 30 KB at 100 KB/s, 27 were held after 8 s, and committed after an outage.

**Cause.** The window grew by twice all bytes that were answered during the wait, so it reached 10 s of the link's throughput.

**Fix.** Each answer to such an action measures the throughput: the bytes that were unconfirmed at its release, over its latency. The window is
what that carries in 1 s and two round trips, at least 128 KiB, and at most 128 KiB more than twice those bytes. A measurement applies only to
actions that were already queued.

**Test.** `slow_link_has_few_released_actions_in_its_buffer_at_their_deadline` failed without the fix, with 37 held actions.
The tester's script depends on timing: it failed 1 of 3 runs without the fix, and none of 7 with it.

**Cost.** None known. As before, the actions within the window stay held if the link then fails, because they may have reached the gate.
