# An interrupted `--take-over --allow-gaps` could not be repeated

- **Found by:** a model review of the code.
- **How it showed:** The repetition was refused for as long as the replaced cluster ran.
- **Cause:** The accepted gap had marked the archive as stopped, and a take-over is refused at a stopped archive.
- **Fix:** A gap that this cluster has recorded there shows that it has passed that check.
- **Test:** `take_over_that_failed_after_its_stop_mark_can_be_repeated` failed with the previous program.
- **Cost:** One more listing.
