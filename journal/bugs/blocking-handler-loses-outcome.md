# A synchronous TypeScript handler lost its outcome

**Found by:** a model reviewer of the clients.

**Symptom:** After a handler had blocked for 45 s, its action was `unknown`, and the process exited.

**Cause:** Node.js runs expired timers before it reads sockets, so the stream timed out with its keepalives unread.

**Fix:** A timeout is confirmed 100 ms later. If the stream does break, the outcome is reported.

**Siblings:** Every request and stream shares `Attempt`.

**Test:** "an answer that arrives while the event loop is blocked is no timeout".
