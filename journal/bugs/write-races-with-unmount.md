# A write that raced with an unmount filled the mount point

- **Found by:** a model review of the tests that clear the mount point before they assert.
- **How it showed:** A file appeared below the empty mount point. If the write was that of the settings, of a summary or a
  prune, it was an owner record, after which the node took the mount point for the location and archived into it.
- **Cause:** `LocalFileSystem` creates every missing parent, and the check of the mount was a separate step.
- **Fix:** The crate writes a directory's files itself, and never creates the root. Only a backup to a new location, and a
  restore, create that.
- **Test:** `an_unmount_at_any_step_of_a_write_leaves_the_mount_point_empty` unmounts after each step of five operations, and
  failed before the fix. The tests that use `unmount` no longer clear the mount point.
- **Cost:** One `stat` for each object.
