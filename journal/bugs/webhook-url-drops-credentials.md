# `user:password@` in a webhook URL was dropped

**Found by:** a model tester, from reading the code.

**Symptom:** The request had no credentials, and a 401 makes an effect `unknown`.

**Cause:** The request took only the host, the path and the query from the URL.

**Fix:** The percent-decoded user information is sent as Basic authentication.

**Test:** `credentials_in_the_url_are_sent_as_basic_authentication` failed before the fix.
