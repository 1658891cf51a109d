# Simultaneous local commits exhausted a daemon's descriptors

**Found by** a model tester of the gate, who saw 100 handlers where the manual promised 32.

**Symptom.** With a limit of 96 descriptors, 100 simultaneous `local` actions left many effects `not_run`.

**Cause.** The handler's capacity limits only gated effects. The submitters' connections and their handlers took every descriptor.

**Fix.** A daemon with `--exec` accepts only as many connections as leave a descriptor for each one's handler. A local effect whose
start finds no descriptor, process or thread waits for one. A gated one does not, because its permit would expire. The manual says which effects the capacity limits.

**Rejected.** A queue for local effects. Handlers that each submit a local action would deadlock in it, and a crash would make
every queued effect `unknown`. So the tester's script, which expects at most 32 handlers, still exits 1.

**Tests.** `simultaneous_local_commits_do_not_exhaust_the_descriptors_of_a_daemon` failed before the fix.
`the_start_of_a_thread_is_retried_until_its_timeout` covers the bindings, with simulated failures.

**Cost.** Such a daemon serves connections for at most 7/16 of its hard descriptor limit. Further ones wait.
