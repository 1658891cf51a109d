# A daemon's restart silently ended a `DaemonClient`'s effect handler

**Found by:** a model that built an application from the manual.

**Symptom:** Every later action was held with `no_handler`.

**Cause:** The stream was opened once.

**Fix:** As `daemon-crash-kills-application.md`.

**Siblings:** The commands' `--exec` ends with its daemon, and says so.

**Test:** "an effect handler and its outcome survive a daemon's SIGTERM".
