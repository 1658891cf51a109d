# A Python action lost an iterator of reads after its first use

**Found by:** a model tester of the clients.

**Symptom:** After `explain_action`, `submit_action` declared no read.

**Cause:** `Action` kept the iterator.

**Fix:** It copies any iterable that is no sequence.

**Siblings:** `fresh_from` and `depends_on`.

**Test:** `test_an_iterator_of_reads_is_declared_at_each_use`.
