# A handler's result above 16 KiB was dropped silently

**Found by** a model tester of clients.

**Symptom.** The action had its outcome and no result, as if the handler had returned none.

**Cause.** `merge_result` filtered the result out.

**Fix.** It stores `{"error": TEXT}` with the size and the limit, for handlers and webhooks alike. The outcome and the charge apply.

**Test.** `an_oversized_result_becomes_an_error_and_keeps_its_outcome` failed before the fix.

**Cost.** None. The limit stays, because every replica stores the record.
