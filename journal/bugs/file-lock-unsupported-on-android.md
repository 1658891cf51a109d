# No store could open on Android

- **Found by:** a model review of the code.
- **How it showed:** Only in the source of Rust 1.95, whose `File::try_lock` returns `Unsupported` on Android.
- **Cause:** The store and the rollback guard used the standard library's file locks.
- **Fix:** `LockFile` calls `flock` through `rustix`. That is the same lock on Linux and macOS, so it still excludes an earlier release.
- **Test:** None fails without the fix, because nothing runs on Android. `a_forked_child_does_not_keep_the_lock_of_its_killed_parent` checks
  that the lock excludes `File::try_lock`.
- **Cost:** None.
