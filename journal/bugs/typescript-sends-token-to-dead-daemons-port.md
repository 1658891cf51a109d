# `DaemonClient` sent its token and writes to whatever owned a killed daemon's port

**Found by:** a model tester of the clients.

**Symptom:** Another local server got the token and a value, and the unsaved `put` resolved.

**Cause:** The client did not check the lock of `daemon.json`, as the commands do.

**Fix:** It checks the lock before each attempt, through the addon, because Node.js has no `flock`. Only an effect's
report may use the last address, while the file is gone and its process still runs. A check of the process id alone was
rejected: after a reboot another process may have it.

**Siblings:** Calls, watches and effect streams share the transport. A client that is given a `url` trusts it.

**Test:** "a client sends nothing to the port of a killed daemon".

**Cost:** `DaemonClient.connect` needs the addon.
