# A character set in `Content-Encoding` made a webhook's outcome unknown

**Found by:** a model tester of the gate's fixes. It was a regression.

**Symptom:** A readable `failed` with `Content-Encoding: UTF-8` became `unknown` and stayed charged.

**Cause:** Every encoding but `identity` counted as a compression.

**Fix:** Only the names of HTTP's compressions do.

**Test:** The new `UTF-8` case of `url_with_a_query_and_no_path_is_posted_to_and_an_encoded_body_is_unknown` failed
before the fix.
