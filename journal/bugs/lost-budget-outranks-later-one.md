# A late report undid a lower limit

**Found by** a model developer, as the remainder of an earlier fix. It was reproduced in the action tests, and not with separate processes.

**Symptom.** A restored cluster's clock was behind that of the lost log. After an override an owner lowered a limit or revoked a share. A store's
report brought the lost configuration back, and a spend above the limit committed. After two restores, a policy and a quota were undone too.

**Cause.** Concurrent versions merged by the time of their change.

**Fix.** A change that follows a restore records its log and time in `\0last-change/`. The last change of the latest log wins.

**Test.** The first three of `restore_rules::settings` failed without the fix.

**Cost.** One small item for each such setting. fd4c218 ignores it and writes none, so if it changes a setting again during a rolling
upgrade and a restore loses that change, the recorded one may win.
