# A backup moved the archive into an empty mount point

- **Found by:** a model tester of backups.
- **How it showed:** A backup during an unmount exited 0 and released a webhook, which was sent again after a restore
  from the volume.
- **Cause:** Taking ownership created the root directory, which was the whole test of a mount. A write of a stream's
  length did so too.
- **Fix:** A backup refuses the archive's directory, under any name, unless it has `owners` or `backups`. Writes check
  that before and after. The command also compares the nodes' views of the location.
- **Test:** `backup_refuses_the_empty_mount_point_of_its_archive_under_any_name` in the `server` tests failed before the
  fix. The script passes. `no_write_of_a_running_archive_initializes_an_empty_mount_point` covers the other writes. The
  test `backup_refuses_a_directory_that_only_some_nodes_have_mounted` covers the comparison of the nodes.
- **Cost:** Two `stat` calls for each write to a directory. An emptied directory needs `stop-archive` before the next
  backup.
