# The retry of a put that a repair had lost stored nothing

**Found by:** a model tester of the clients.

**Symptom:** The retry returned 200 with the lost version, and the key stayed absent.

**Cause:** The daemon ended the replicated transaction before it wrote the receipt of the `request_id`.

**Fix:** The receipt is part of the transaction of its writes. A receipt that an earlier release saved stays separate.

**Test:** `the_retry_of_a_destroyed_put_saves_it_again`.
