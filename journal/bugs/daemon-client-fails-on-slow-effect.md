# `DaemonClient.submitAction` threw `unavailable` while a slow effect ran

**Found by:** a model that built an application from the manual.

**Symptom:** It failed after 60 s, and the effect then succeeded.

**Cause:** An attempt's timeout did not include the effect.

**Fix:** After a timeout the client repeats the submission while the daemon reports it as committed.

**Siblings:** Groups. The cloud does not wait for effects.

**Test:** "a submission waits for an effect that outlasts its attempts".
