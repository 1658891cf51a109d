# The error of a replanned retry advised a second booking

**Found by:** a model tester in the role of a user.

**Symptom:** A retry with new tokens got "use a new request_id", although the action had committed.

**Cause:** One message served every state of the first request.

**Fix:** The error states the decision, and advises a new id only after a refusal. Tokens still count as content, because a
stored content hash cannot change.

**Siblings:** Groups, other scopes, lost commits, and writes with a request id.

**Test:** `error_of_a_reused_request_id_advises_a_new_one_only_after_a_refusal`.
