# A rotation from a lost cluster directory blocked every later one

**Found by** a model tester of the fixes of the operator's commands.

**How it showed.** From the remaining copy, `rotate-token` and `--finish` both exited 1, and both tokens of the lost copy stayed valid.

**Cause.** No command replaced an unfinished rotation.

**Fix.** `rotate-token --force` replaces it, and the refusal names that option. The cluster cannot tell a lost copy from a live one, so replacing by default would bring back [a confirmed token that is refused](concurrent-rotations-write-refused-token.md).

**Test.** `forced_rotation_revokes_both_tokens_of_a_lost_directory` failed without the fix.

**Cost and limits.** The tester's script passes no option, and still fails.
