# The fleet runner deleted a store that was still open

- **Found by:** runs of `storm.toml` and `short-sessions.toml`, of which one each failed with "Directory not empty".
- **Cause:** From reading: an interrupted operation can hold another handle, and the last handle writes files when it is dropped.
  `destroy` closed only its own handle before it removed the directory.
- **Fix:** It waits until the store is closed, as a power loss already did.
- **Test:** None forces the race.
