# Tests replaced for the testers' finds in restores

| Test | Why | Replacement |
|---|---|---|
| The script `restore-fails-after-node-replacement` | It started a removed node again, and required a restore onto it. That would undo a revocation | It requires the refusal, an unformed cluster, and the restored value after `cluster init --from` on the same addresses |
| `lost_commit_does_not_run_again_however_many_followed_it` | It required the refusal of a committed action | It requires `committed` with `unknown`, also after a cancellation and a restart, and the same count of effects |
