# A repeated start of a session left its first manifest without a continuation

- **Found by:** the model that wrote the fixes of the backups.
- **How it showed:** A failure of the seeded model test, whose expectation was too strict, pointed to it. A restore from
  the first manifest lacked writes that counted as archived.
- **Cause:** If the entry after a session's first manifest failed, the retry started the stream from its own, later
  manifest. The [new order of a session's start](added-shard-is-never-restorable.md) has this window.
- **Fix:** The stream then starts with every log.
- **Test:** `the_stream_continues_the_first_manifest_of_a_session_whose_start_was_repeated` failed before the fix.
- **Cost:** The shard is uploaded once more after such a failure.
