# A restore refused a second location that had every write

- **Found by:** a model tester of backups.
- **How it showed:** With 64 shards and 200 MB in the archive, `cluster restore` failed with "its replay took over 5s".
- **Cause:** The whole comparison had 5 s, so that it fitted in one attempt of the client.
- **Fix:** It has no total timeout, since [the client's timeout grows](slow-s3-blocks-restore.md).
- **Test:** The tester's script passes. `adaptive_timeout_grows_only_for_a_responsive_node` covers the client; no Rust test
  has a replay of over 5 s.
- **Cost:** Such a restore waits for the replay of the readable archive, with `--allow-gaps` too.
