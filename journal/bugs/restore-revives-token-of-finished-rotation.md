# A restore accepted a token that 0.4.0's `rotate-token --finish` had revoked

- **Found by:** a model tester of restores.
- **Symptom:** With node files from between the two commands of a rotation, the restored cluster accepted both tokens. The location listed only the new one.
- **Cause:** 0.4.0 recorded no retired token, and the check of such tokens compared only the directory's own, which was current.
- **Fix:** If the location has the directory's token, it must have each earlier one that the nodes accept. The error names `rotate-token --finish`.
- **Siblings:** The admin token, drills, and shard restores that recreate the metadata group, which have no test of their own.
- **Test:** `restore_refuses_the_earlier_token_of_an_untracked_rotation_that_has_finished`.
