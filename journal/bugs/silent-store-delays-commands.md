# A silent S3 server took 130 s to fail a command

- **Found by:** a model tester, as a regression of [an earlier fix](slow-s3-blocks-restore.md).
- **How it showed:** `backup` and `restore` failed after about 130 s, against 40 s before.
- **Cause:** The client doubled its timeout until one attempt outlasted the store client's own retries: 10, 20, 40 and 60 s.
- **Fix:** These handlers first send one request, and answer 503 if that takes 8 s. The client tries other nodes for its usual 20
  s.
- **Test:** `commands_do_not_await_the_retries_of_a_silent_store` failed with the previous program, after 133 s. It takes about 40
  s.
- **Cost:** One more request. A store that needs over 8 s for each request cannot be used.
