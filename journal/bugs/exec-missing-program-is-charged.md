# A missing `--exec` program was charged if its path had `~`, quotes or `@`

**Found by** a model tester of clients.

**Symptom.** The outcome was `unknown`.

**Cause.** Only a first word of alphanumerics and `/._-+` was checked.

**Fix.** `shlex` parses the word, and `~/` is expanded. A word with any other expansion is still left to the shell.

**Test.** `handler_that_cannot_start_is_not_run` failed before the fix.
