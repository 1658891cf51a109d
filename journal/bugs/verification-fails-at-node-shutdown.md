# `verify-backup` got status 500, "task was cancelled"

**Found by** a model tester of the operator's tools, as a lead.

**Cause.** A node's shutdown cancels its blocking file operations, and that counted as a storage failure.

**Fix.** Every backup and restore step answers 503 then, so the command repeats it on another node.

**Test.** `backup_step_that_a_shutdown_has_cancelled_may_be_repeated`. The tester's run with node faults was not repeated.
