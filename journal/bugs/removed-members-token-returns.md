# A removed member's token worked again if the issuer's clock was ahead

**Found by:** a model reviewer of sign-in.

**Symptom:** The name was invited again, and the old token read the new member's private scope.

**Cause:** `iat` may be 60 s ahead, but it was compared with the removal without that allowance.

**Fix:** One constant bounds both. The token needs an `iat` over 60 s after the removal.

**Siblings:** Requests and streams share `sign_in_member`.

**Test:** `tests/http/test_sign_in.py` keeps a token whose `iat` is 59 s ahead across a removal. 0.4.0 answers it with
200.

**Cost:** A member who is invited again within a minute of the removal signs in after that minute.
