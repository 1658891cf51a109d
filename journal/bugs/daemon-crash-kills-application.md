# A daemon's crash ended a Node.js application that had an effect handler

**Found by:** a model that built an application from the manual.

**Symptom:** The process exited with an unhandled rejection.

**Cause:** Nothing handled `EffectWorker.finished`.

**Fix:** The worker opens its stream again until `stop`. An outcome that the new daemon does not await is stored with
`action/report`. Any other failure is a process warning.

**Siblings:** The commands' `--exec` ends with its daemon, and says so.

**Test:** "an effect handler and its outcome survive a daemon's SIGKILL".
