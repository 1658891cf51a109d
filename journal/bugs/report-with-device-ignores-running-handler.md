# `action report --device` accepted `failed` while the handler ran

**Found by:** a model tester of the clients.

**Symptom:** With `DEVICE:REQUEST_ID` the report passed, and the effect ran twice.

**Cause:** The lock was looked up by the name as it was typed.

**Fix:** The store looks it up by the resolved action's decoded request id.

**Siblings:** `Store::save_report` is the only path of a device's report, so the commands, HTTP, the console,
TypeScript, Python, Kotlin, Swift and the library share the check. Another replica cannot see the lock, so its report is
still taken on trust.

**Test:** `a_killed_commands_handler_keeps_its_streams_and_cannot_be_refunded_while_it_runs` fails on 0.4.0.
