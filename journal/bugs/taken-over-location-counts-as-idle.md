# A take-over without a later write counted as an idle restore

- **Found by:** a model tester of backups.
- **How it showed:** A restored cluster confirmed a write, took another location over with `restore`, and was lost. A restore from an
  abandoned location listed no gap, and lacked the write.
- **Cause:** A comparison ignores a restore without a segment, although this one had uploaded newer households.
- **Fix:** A restore is not idle if its cluster had used another location before, which its stored settings show.
- **Test:** `take_over_without_a_later_write_outdates_an_abandoned_location` failed with the previous program. The tester's script passes.
- **Cost:** A take-over waits for one more write.
