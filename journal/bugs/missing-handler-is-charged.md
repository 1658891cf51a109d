# A missing handler with a quoted operator or a variable stayed charged

**Found by** a model tester of the clients.

**Symptom.** `--exec "/missing/handler 'a&b'"` and `--exec '$HOME/bin/missing'` ended as `unknown`.

**Cause.** The search for shell operators ignored quotes, and nothing expanded the program's name.

**Fix.** The search follows quotes and escapes. After exit code 126 or 127 of a single command, `sh` expands its first word and checks
that program.

**Test.** `handler_that_cannot_start_is_not_run` has eight more cases, and failed before the fix.

**Cost.** None.
