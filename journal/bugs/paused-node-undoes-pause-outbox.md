# A paused node undid a confirmed `pause-outbox`

**Found by** a model tester of the gate.

**How it showed.** `resume-outbox` timed out on a paused node and succeeded on another. After a later `pause-outbox`, the first node ran its copy, and webhooks were sent.

**Cause.** Changes of the cluster map were unconditional.

**Fix.** A command reads the map version once, and sends it with a random id in every attempt. The metadata group applies it only if no other command has changed that setting since, and records every command even if no value changes. `stop-archive` and `move-archive` commit such a command before their first step.

**Test.** `late_copy_of_a_command_undoes_no_later_command` replays the recorded requests of three commands. It, `late_copy_of_stop_archive_stops_no_later_archive` and `command_that_changes_no_value_still_voids_earlier_commands` got 200 from the previous release's binary.

**Cost and limits.** Two more reads of the metadata group for each command, a new map record, and a new change in Raft protocol 3. A metadata leader of the previous release gets the change without its condition. A request without the header is ordered by its arrival. Backups and restores have [a fix of their own](late-backup-or-restore-undoes-command.md).
