# A reading of a lagging cluster time expired an action early

**Found by** simulator seeds 920006935, 486, 930003939, 930007381, 930011594, 930045376 and 930054897. The first cause came with
the fix of `expired-action-commits-after-reboot`.

**How it showed.** An action with an expiry of 1 s was refused as `expired` after 0.4 s.

**Cause.** All clocks had advanced by a week, and the device read cluster time before that followed. It dated a later submission
by that reading, a week early: after a reboot from its stored readings, or in 930011594 from a reading that was still on its way.

**Fix.**
- A reading that the monotonic clock proves to lag does not replace its boot's earlier one. Cluster time runs at 90% at least, so
  an earlier reading that was merely ahead is still replaced.
- If a boot's only reading lagged, it is disregarded when a reading before it and the present one agree on the wall clock's offset.
- A reading dates only the submissions that were queued before it was requested.

**Test.** `reading_of_a_lagging_cloud_time_does_not_expire_an_action_after_a_reboot`,
`only_reading_of_a_boot_does_not_date_an_action_if_the_readings_around_it_agree` and
`reading_from_before_a_submission_does_not_date_it` each failed without its rule. The seven seeds pass.

**Cost and limits.** An action that expires soon, and is submitted while a reading is on its way, waits for the next. If a store's
first reading ever lags, its device cannot tell the later step from a wall clock that stood still while it was off, and the action is refused.
