# One household's change streams blocked a node's HTTP port

- **Found by:** a model tester of nodes.
- **Symptom:** Other households and `/livez` got no answer while the streams were open.
- **Cause:** The listener stopped accepting at its limit, and a connection held its permit for any time.
- **Fix:** Streams get three quarters of the connections, and requests that last over 0.5 s seven eighths. A household takes at most as many as it leaves free. A new connection at the limit replaces an idle one, or the next whose response ends.
- **Siblings:** Waiting actions and erasures, long polls of events, slow bodies, unread responses, and idle connections.
- **Test:** `streams_get_a_share_by_household_and_leave_a_reserve`, `idle_connections_and_long_requests_keep_no_short_request_out`.
- **Cost:** One household gets 3/8 of the connections as streams. A stream's connection is not reused. At the limit, a client that reuses an idle connection without checking it may find it closed.
