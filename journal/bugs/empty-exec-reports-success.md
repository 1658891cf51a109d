# `--exec ""` recorded `succeeded`

**Found by:** a model tester of the clients.

**Symptom:** With an unset variable as the handler, each effect was charged and never ran.

**Cause:** `sh -c ""` exits 0.

**Fix:** A blank command is a usage error.

**Siblings:** `action submit`, `sync`, `serve` and `mcp` share the argument.

**Test:** `only_exit_code_10_is_failed_and_only_a_handler_that_cannot_start_is_not_run` fails on 0.4.0.
