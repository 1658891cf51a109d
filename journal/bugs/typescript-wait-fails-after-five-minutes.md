# A TypeScript `submitAction` could not wait longer than 300 s

**Found by:** a model tester of the clients.

**Symptom:** It threw `unavailable` from a healthy node.

**Cause:** The `fetch` of Node.js waits 300 s for a response's headers.

**Fix:** A longer wait is split into submissions of 240 s.

**Siblings:** Groups, and both HTTP clients. A `sync` or `erase` with such a `timeout_s` is not split.

**Test:** "a long wait for a decision takes several requests".
