# The TypeScript client abandoned `erase` with `wait` after 30 s

**Found by:** a model that built an application from the manual.

**Symptom:** It threw `unavailable` while the server was still waiting.

**Cause:** The client knew the default wait only of `sync`.

**Fix:** It adds the 60 s to every call with `wait`.

**Siblings:** `scope/delete` and `member/remove`.

**Test:** "a call with wait has the time that the server may take".
