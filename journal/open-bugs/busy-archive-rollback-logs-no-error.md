# The rollback of a busy archive logs no error

- **Found by:** a model tester of backups.
- **How it shows:** The location returns to an earlier state while writes continue. No node logs the loss, although `verify-backup` fails.
- **Cause:** By the code, `check_witnesses` checks only the last registration and the stream's length. The next segment's confirmation
  rewrites the length before the audit reads it.
- **Attempts:** None. The script misses the bug if the audit precedes the next write, so its expected failure is not strict.
