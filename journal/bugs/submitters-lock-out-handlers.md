# Waiting submitters kept handlers from reaching the daemon

**Found by** a model tester of clients, as a regression of `local-effects-exceed-handler-limit`.

**Symptom.** With a limit of 256 descriptors, 120 clients waited in `action/submit`. Each handler's `homestate get` timed out,
and 32 effects ended as `unknown`.

**Cause.** The daemon stopped accepting at its connection limit, and the clients that held the connections waited for the handlers.

**Fix.** The daemon has a second listener, `handler_address`, outside that limit. The commands of an `--exec` handler use it, as do
a command's `effect/finish` and the probes of a waiting command. A daemon without `--exec` now reserves descriptors for it too.

**Rejected.** A reserve on the same port: the handlers' connections are behind those of the submitters in the kernel's queue.

**Test.** `a_handler_reaches_a_daemon_whose_other_connections_are_exhausted` failed before the fix.

**Cost.** A second loopback port, and the field `handler_address` in `daemon.json`. A daemon without `--exec` accepts connections
at `http_address` for at most 7/8 of its descriptor limit. A handler that is its own HTTP client must select the new address.
