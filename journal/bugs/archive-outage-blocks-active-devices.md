# Returning idle devices blocked active ones during an archive outage

- **Found by:** a model tester of reconnect storms.
- **Symptom:** An active device was refused as overloaded, and its action stayed held.
- **Cause:** No round takes the input of a store that awaits its activation, and those uploads filled `max_bulk_bytes`.
- **Fix:** From half of the limit on, such a session is read only as far as its first 4 KiB, which has `Hello`. The rest waits in its socket.
- **Siblings:** Backlogs of small frames too. A household that is being erased also takes no input, and is not covered.
- **Test:** `sessions_that_await_the_archive_leave_room_for_an_active_device`.
- **Cost:** While half of the limit is in use, any session with an archive and over 4 KiB of backlog is read after its first round.
