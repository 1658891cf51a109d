# A proxy password with a symbol was refused without the cause

**Found by:** a model tester of regressions.

**Symptom:** The error showed the form that the URL seemed to have.

**Cause:** The URL is parsed strictly, and the message did not say so.

**Fix:** The message asks for percent-encoding.

**Siblings:** `HOMESTATE_PROXY` and the library share the parser.

**Test:** `credentials_with_a_symbol_are_refused_with_the_remedy`.
