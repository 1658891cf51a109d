# An idle node refused a session forever because of its own frame

- **Found by:** a model tester of reconnect storms.
- **Symptom:** With `max_bulk_bytes` at 4 MiB, a restore report that began with 6 MB was refused as overloaded at every attempt, and the hold never ended.
- **Cause:** The overload check of a new session counted that session's own upload.
- **Fix:** It omits the session's upload and its connection's buffers.
- **Siblings:** Any first upload of a session, and the check of a session whose reading is blocked.
- **Test:** `idle_node_admits_a_session_whose_own_frame_exceeds_the_limit`.
