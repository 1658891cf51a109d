# The restart after a failed sync ended the node

- **Found by:** a model tester of the cluster fixes. The restart is unreleased.
- **Symptom:** The node exited if its program had been replaced, or if its join secret had come from a pipe.
- **Cause:** It executed `PATH (deleted)`, and read the empty pipe again.
- **Fix:** It executes `/proc/self/exe` if the program has no path. A secret that is not a regular file is inherited in a `memfd`.
- **Remains:** `--config` and `--settings` are read again, so they must be files.
- **Test:** `node_restarts_after_a_failed_sync_without_its_program_file_and_with_a_secret_from_a_pipe`.
