# A node's `changes` was quadratic in the size of a transaction

**Found by** a model tester of the cloud service.

**Symptom.** Paging through 40,000 and 160,000 writes of one transaction took 0.8 and 13 to 16 s.

**Cause.** A record decodes only from its first write. Each page did that for its keys, and again for their values.

**Fix.** A reader that pages splits a record of 4,096 writes or more into parts of 512, which stay in the household's cache (`reader/record_parts.rs`). One run of a dev build on a loaded machine took 1.2 and 4.7 s.

**Siblings.** Values that a later large transaction has overwritten come from that one's parts. A device's feed has its own scan, which was linear.

**Test.** `pages_read_parts_of_large_transactions_and_match_the_reference`.

**Cost.** Up to about 32 MiB of parts for a household and one more record, within the cache's budget. Beyond that, values come from whole records as before.
