# A late request lowered a stream's length

- **Found by:** a model review of the archive.
- **How it showed:** Against an S3 store in memory, a PUT that had failed with 504 was applied after later ones. A restore would
  then not notice the loss of the segments beyond that length.
- **Cause:** The length was overwritten without a condition.
- **Fix:** Each write names the entity tag that it replaces. After a conflict the node reads the tag again. A store that
  refuses the first `If-Match` gets unconditional writes, as before, and the node logs that. Writes to a directory never overlap.
- **Test:** `a_late_write_does_not_lower_the_length_of_a_stream` failed before the fix.
  `a_length_is_written_after_its_loss_and_to_a_store_without_if_match` covers the other answers.
- **Cost:** None in requests or format. A new object for each length was rejected, because a listing cannot show that the
  newest is missing.
