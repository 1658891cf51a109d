# A panic ended one of a node's tasks for good

- **Found by:** a model reviewer, by reading. No real panic is known.
- **Symptom:** The node would keep running and pass `/livez` without, for example, its checkpoints or its webhook sweeps.
- **Cause:** Nothing observed the tasks and threads that the node starts.
- **Fix:** `Supervisor` ends the process with an error when one of them panics.
- **Siblings:** The listeners, the archive's tasks, the sweeps, the disk monitor and the storage threads. A panic in one household's compaction fails only that job, as all replicas would otherwise stop on the same data.
- **Test:** `only_a_panic_of_a_task_or_thread_is_reported`. None makes a running node panic.
