# Reads of an item with many versions took gigabytes

- **Found by:** a model tester of the cloud node.
- **How it showed:** 16 reads of an item with 150 versions of 1 MB took a leader to 4 GiB.
- **Cause:** A `get` reserved memory only after its response was built, and a page assumed that an item has one value.
- **Fix:** The storage compares an item's size in the index with the request's reservation before it loads a value. The
  request then reserves more and reads again. With that alone the script still reached 1,357 MiB, so a reader also frees
  its cached values when it ends, and a read of more than 16 MiB first calls `malloc_trim`.
- **Test:** `item_with_many_versions_is_read_whole_and_within_the_memory_budget` in the `server` tests reached 1.7 GiB
  before the fix.
- **Cost:** A `get` of more than 32 KiB takes a second read barrier. An item that needs more than its household's share
  is read alone and not refused, because only its token can resolve the conflict. That one read exceeds the budget.
- **Also run:** The script passed three times, with peaks of 570 to 686 MiB.
