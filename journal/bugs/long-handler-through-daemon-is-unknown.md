# A handler that ran for over 10 minutes through a daemon ended as `unknown`

**Found by** a model tester of the clients.

**Symptom.** With `--exec-timeout 3600`, a handler exited with `failed` after 605 s. The outcome was `unknown`.

**Cause.** The daemon gave every client of the effect stream 10 minutes.

**Fix.** A stream may extend that with `extra_timeout_s`, and a command passes twice its timeout: for the start and for the exit.

**Test.** `a_commands_effect_is_not_unknown_within_its_exec_timeout` failed before the fix.

**Cost.** One more parameter of `effect/stream`.
