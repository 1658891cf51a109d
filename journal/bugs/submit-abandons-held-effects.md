# `action submit --exec` abandoned the effects of other actions

**Found by** a model tester of clients.

**Symptom.** A held booking became `unknown` and stayed charged, although its handler later exited with code 10.

**Cause.** Without a daemon, the command ignored its filter and waited only for its own effect.

**Fix.** The filter applies to the local command too, and each command waits for the effects that it has started.

**Test.** `submit_runs_only_its_own_effect_and_sync_finishes_the_others_after_its_timeout` failed before the fix.

**Cost.** `sync --exec` may outlast `--timeout` by `--exec-timeout`.
