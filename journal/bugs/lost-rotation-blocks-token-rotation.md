# A rotation from a lost cluster directory blocked every later one

**Found by** a model tester of the fixes of the operator's commands.

**How it showed.** From the remaining copy, `rotate-token` and `--finish` both exited 1, and both tokens of the lost copy stayed valid.

**Cause.** The cluster held at most two tokens, so a second rotation had to refuse or to revoke a confirmed token.

**Fix.** It holds up to 8. A rotation adds its token to those of the unfinished ones, and `--finish` from the copy with the newest revokes all others. So every confirmed token works until a `--finish`.

**Failed attempt.** The first fix only added `--force`, which revokes the other copy's new token at once.

**Tests.** `tokens_of_all_started_rotations_work_until_the_newest_is_finished` failed without the fix, and the tester's script passes. `forced_rotation_revokes_both_tokens_of_a_lost_directory` covers the option.

**Cost.** A node of the previous release refuses a request with a third token.
