# Python's iterators counted items as read that they had not yielded

**Found by:** a model that read the code.

**Symptom:** After `next(device.iterate_items())`, a put silently replaced an unseen write of a later key.

**Cause:** The whole page was recorded when it was fetched.

**Fix:** The iterators prefetch a page, and record it through each item as they yield it. Cost: one foreign call for
each item.

**Test:** `test_an_iterator_reads_only_the_items_that_it_yields` in `crates/homestate-ffi/tests/python/test_device.py`.
