# A failed guard write ended an unsent action's send deadline

**Found by** a model tester of [the durable release](crash-holds-unsent-refuse-action.md), which caused it. No release had it.

**Symptom.** The guard's volume was read-only when an action with `on_unavailable: refuse` could leave. It was not sent, stayed held, and
ran its effect once the volume was writable.

**Cause.** The release was final in memory before it was stored.

**Fix.** A release is final only once it is stored. A failure makes the deadline pending again, and the next load rewrites the marker if
the store had deleted it.

**Test.** `action_whose_release_has_failed_keeps_its_send_deadline` failed before.

**Cost.** None known. A kill between the marker's deletion and that load leaves the action held, like any kill after the deletion.
