# A backup of an idle restore made the later archive count as outdated

- **Found by:** a model tester of recent fixes. No release had it.
- **How it showed:** A cluster was restored from an older second location, and backed up to a third. The returning archive was refused as
  outdated, and the advised restore lacked a confirmed write.
- **Cause:** 89bf956d took any backup to another location for a take-over.
- **Fix:** That change is undone, which reopens [its bug](../archive-register.md).
- **Test:** The tester's script must pass in CI. There is no Rust test.
