# K79: on Windows, a virus scanner could fail the guard's rename

**Found by:** reading.

**Cause:** A file that another program has opened without `FILE_SHARE_DELETE` cannot be renamed.

**Fix:** `platform::rename_file` retries the three errors of that case for about 4 s. On other systems it retries nothing.

**Siblings:** Every rename of the device library: the guard, the credentials, the spare copy, a rebuilt database and the commands' marker.

**Test:** `only_a_transient_error_is_retried_and_only_up_to_the_limit`, with injected errors. It was not reproduced on Windows or under Wine.

**Cost:** On Windows, a real denial of access is reported after 4 s.
