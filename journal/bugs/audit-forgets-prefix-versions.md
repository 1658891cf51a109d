# An audit forgot the versions of a prefix read

**Found by** a model tester of earlier fixes.

**Symptom.** Once a rule was overwritten, `versions` of the read of its prefix was empty.

**Cause.** A prefix token has only a cursor, and the audit listed the current items.

**Fix.** The first check of an action lists up to 100 live versions that its prefix reads had seen, before any write of the action or its group. The trail
stores them in a field that prefixes had left empty, beside its 1 KiB of reads. A node lists them from its index, and reads no value.

**Rejected.** Versions in the token would cost no lookup, but change the format of tokens and stored submissions, and lengthen every listing's token.

**Siblings.** Local, held, grouped and refused actions, the service's, and a record that a device writes after a restore. A version that was replaced
before that first check is not named.

**Test.** `audit_names_the_versions_of_a_prefix_read_after_their_replacement` and `versions_of_prefix_reads_are_bounded_and_displace_no_read` failed without the fix.

**Cost.** One bounded listing for each prefix read, and 2 to 13 bytes for each version in the record.
In a development build on a loaded machine, three nodes took 2.7, 2.8 and 3.4 ms of CPU time for an action of the service that read a prefix of 5, 60 and 3,000 items,
and 3.0 ms for one that read a key (medians of 3 runs of 150). The runs differ by up to 0.7 ms, so only the largest prefix shows a cost. No release build was timed.
