# `gate/slow-link-holds-unsent-refuse-actions`

Found by a model tester of recent fixes. Rank 2. A regression of "Enforce a send deadline at a disconnect, and scale its window": bf9561f3, built just before it, passes.

**Promise.** ACT-11. docs/contracts.md: `refuse` "never holds an action that has not been sent, also behind a long upload: the device
refuses one that has not left 5 s after it was saved".

**Trigger and result.** A daemon on a steady uplink of 100 KB/s gets 60 actions of 30 KB with `on_unavailable: refuse`. Only 3 are refused.
The others are held for up to 17 s, and commit. If the link is cut after 8 s, 27 are held of which at most two have a byte beyond the
device's machine. They stay held through the outage and a SIGTERM, and the next sync commits them, however late.
bf9561f3 refuses 34 at 5 s, and has none held at 8 s. The same shows at 500 KB/s with 140 KB.

**Cause.** `Session::apply_send_deadline` releases a submission behind `128 KiB + 2 * (bytes answered since its queueing)`. After a wait of
t seconds that is 2t seconds of the link's throughput, without regard to the deadline. So a submission is released at 5 s behind
10 s of buffered bytes, and can no longer be withdrawn.
The script limits the rate in a proxy on loopback, where the send buffer is large. A shaped link was not tested.

The script depends on the timing of the link, and missed the bug in 1 of 5 runs on a loaded machine.
