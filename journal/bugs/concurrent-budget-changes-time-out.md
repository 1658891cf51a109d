# Simultaneous changes of one device overtook each other until they timed out

**Found by:** a model tester of the gate's fixes. It was a regression.

**Symptom:** Of 32 simultaneous `budget set` calls at a round trip of 0.7 s, about 10 timed out.

**Cause:** All named the same previous change, so one applied for each retry of all the others.

**Fix:** A device retries one change at a time, after the last one that it applied. The timeout of a waiting change
starts again at each such success.

**Test:** `simultaneous_changes_of_one_device_do_not_overtake_each_other_repeatedly` failed before the fix.

**Cost:** Simultaneous changes take one round trip each. Naming a predecessor that has not applied yet would pipeline
them, but a late copy could then apply after a later change.
