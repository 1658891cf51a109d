# Second check of the replaced connection tests

| Test | Verdict |
|---|---|
| `session_limits_replace_the_oldest_and_refuse_with_a_retry_delay` | Was looser. A host unit test covers the fifth session, but a refusal with its retry delay was only tolerated. `at_the_limit_without_an_idle_connection_a_new_one_is_refused_with_a_retry_delay` requires it again |
| `clients_cannot_use_up_the_descriptors_of_the_log` | As strict: it fills the limit and keeps the bound on descriptors. Its refusal became an eviction, which is documented. Child processes now hold its 1,024 idle sockets, and the test process about 130 |
| The link simulator's idle bound, 14 s in place of 21 s | Stricter. The simulated kernel no longer ends a silent connection, so the device has to find it |
| `download_with_a_full_window_does_not_starve_an_upload_under_continuous_rounds` | As strict: an assertion replaces the panic at a session's end |
| `heartbeats_go_only_to_sessions_that_ask…` | Follows a change of design: [silence suspends heartbeats](../silent-nodes.md) and ends no session |
| `a_new_session_displaces_the_dead_ones…`, `a_device_in_the_background_gets_writes…` | They failed if load caused an election. They now survive one, with the same assertions |
