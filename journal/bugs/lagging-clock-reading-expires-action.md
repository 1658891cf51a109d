# A reading of a lagging cluster time expires an action early after a reboot (open)

**Found by:** simulator seed 920006935. The cause came with the fix of `expired-action-commits-after-reboot`.

**Symptom:** An action with an expiry of 1 s was refused as `expired` after 0.4 s.

**Cause:** All clocks had advanced by a week, and the device read the cluster time before that followed. It then submitted
the action and rebooted. `ClockHistory::get_submission_time_ms` took the stored reading for an upper bound, and dated the
submission a week early, as a print of the reading showed. The error is the whole lag at the reading, so longer expiries
are affected too. The action is refused, and nothing runs.

**Not fixed:** Keeping the boot's earlier reading when a new one falls behind it should cover this seed, but not a boot
whose only reading lags. If the earlier reading was ahead, it could also let an expired action commit. It was not tried.
