# A restore undid a confirmed `pause-outbox` and `revoke-escrow`

- **Found by:** a model tester of backups.
- **How it showed:** Every disk was lost within a second of the commands, and the restored cluster had neither setting.
- **Cause:** The settings were archived in the background, and not at all during a restore.
- **Fix:** The command stores them before it answers. It keeps each stored setting that no later command has changed, because
  the map of an unfinished restore may lack that.
- **Test:** `confirmed_pause_is_archived_beside_the_settings_of_an_unfinished_restore`.
- **Cost:** In an outage of the location, these commands answer up to 5 s after they apply.
