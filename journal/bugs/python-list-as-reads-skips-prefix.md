# Python's `Action(reads=rules)` dropped the prefix

**Found by:** a model that built an application from the manual.

**Symptom:** A rule that another device had added did not refuse the booking.

**Cause:** A list is iterable, so its items' tokens were declared in place of its own.

**Fix:** `Action` takes a list, an item or a string in `reads`, `fresh_from` and `depends_on` for one element.

**Siblings:** Plans, groups and the asynchronous classes all take an `Action`. In TypeScript a list is no array, and is
refused.

**Test:** `test_a_list_in_place_of_reads_covers_its_prefix`.
