# One unreadable sector of the WAL made every start fail

**Found by** a model tester of disk faults.

**How it showed.** With `EIO` for one sector of a WAL file, the node exited at each start. With random bytes there it rejoined.

**Cause.** The replay read whole files, and returned the error.

**Fix.** After such an error a file is read by sector, four times within 2 s. A sector that stays unreadable reads as zeros, and so is
damage like any other. A file with no readable sector is still an error, since the whole volume may be unavailable.

**Test.** `read_errors_that_end_lose_no_entry_and_an_unreadable_file_is_an_error` and `unreadable_sector_reads_as_zeros`. The tester's script passes.

**Cost.** Up to 6 s at the start for each such file.
