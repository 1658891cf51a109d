# Python's `report_outcome` accepted `failed` while a handler ran

**Found by:** a model tester of the clients.

**Symptom:** A command was killed while its handler ran. A Python program reported `failed`, which freed the idempotency
key, and the effect ran twice.

**Cause:** Only the HTTP operation checked the `HandlerLock`.

**Fix:** The lock moved into the library, and the store checks it after it has resolved the action.

**Siblings:** `Store::save_report` is the only path of a device's report, so the commands, HTTP, the console,
TypeScript, Python, Kotlin, Swift and the library share the check. Another replica cannot see the lock, so its report is
still taken on trust.

**Test:** `test_a_failure_cannot_be_reported_while_a_commands_handler_runs` fails on 0.4.0.
