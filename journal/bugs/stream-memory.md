# Change streams bypassed the HTTP memory budget

- **Found by:** a model tester of the cloud node.
- **How it showed:** 400 streams with a backlog, whose clients did not read, took a leader to 2 GiB.
- **Cause:** A stream built each page without a reservation.
- **Fix:** Each page of a stream is reserved like a page of `changes`, until the client has taken it.
- **Test:** `each_unsent_page_of_a_change_stream_counts_against_the_budget` failed before the fix. The script's peak is
  130 MiB.
- **Cost:** A stream that gets no memory for 10 s is refused with 503, or ends with an `error` event.
