# A webhook url with a query and no path sent nothing

**Found by:** a model tester of failures known from the field.

**Symptom:** Each action ended `unknown` and charged.

**Cause:** The request target was `?code=1`, with no slash.

**Fix:** The target is built from the path and the query.

**Test:** `url_with_a_query_and_no_path_is_posted_to_and_an_encoded_body_is_unknown` in
`crates/homestate-server/src/outbox/tests.rs`. It failed before the fix.
