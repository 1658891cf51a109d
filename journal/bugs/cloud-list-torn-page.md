# One page of the cloud's list showed half a transaction

- **Found by:** a model tester that checked a record of clients' requests.
- **How it showed:** With no fault, 1 to 2% of the pages under writes showed half a transaction, or a write without its
  dependency.
- **Cause:** A page was built from parts of 32 items, each from a new snapshot. The last part could also take a page to
  twice its size.
- **Fix:** A page is read under one lock of the household, so it needs no retry under constant writes. The storage ends
  a fetch by the sizes in its index, before it loads a value.
- **Test:** `page_of_a_list_shows_whole_transactions` and `page_of_a_list_ends_after_4_mib_of_values` in the `server`
  tests failed before the fix. The script passes.
- **Cost:** The cloud service's other reads and its writes to that household wait for a whole page. The gate and the
  devices do not.
