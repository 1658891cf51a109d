# An export failed on a slow link

- **Found by:** a model tester of backups.
- **How it showed:** At 25 Mbit/s every export of a 40 MB household ended with "no response in 10s".
- **Cause:** The admin client's timeout bounded the whole response.
- **Fix:** It bounds each silence.
- **Test:** `response_that_makes_progress_may_outlast_the_timeout`.
- **Cost:** None.
