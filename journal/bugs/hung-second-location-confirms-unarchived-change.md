# A second location that hung passed for an outage of the archive

- **Found by:** a model tester of backups.
- **How it showed:** After a start, `household create` exited 0 after 5 s. A restore from the healthy archive lacked the household.
- **Cause:** Segments wait for up to 10 s for the first poll of a second location, and answers waited only 5 s for a segment.
- **Fix:** That wait does not count toward an outage. An answer waits for the poll, or fails with 503.
- **Test:** `silent_second_location_does_not_confirm_an_unarchived_household` failed with the previous program. The tester's script passes.
- **Cost:** Beside such a location, the operator's changes take up to 10 s after a start or a pause.
