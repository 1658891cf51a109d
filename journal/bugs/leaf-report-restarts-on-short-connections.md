# A leaf's report never ended on short connections

**Found by** a model tester of known limits (K5).

**Symptom.** A restore had lost 600 KB of a leaf's writes, and each connection ended after 50 KB. After 40 syncs none had returned.

**Cause.** Each session sent the report from its start, in parts of up to 384 KiB.

**Fix.** The cloud answers the `Hello` with `Staged`, and the leaf omits the parts that it covers. A part has about 8 KiB.

**Siblings.** The progress includes writes that the log already had, and outlasts the merge, so an interrupted reload repeats no write.

**Remains.** One transaction, and the list of superseded versions, must each fit into a connection.

**Test.** `interrupted_report_resumes_also_after_its_merge`.

**Cost.** One more round trip for a leaf's report, and small parts compress less. It changes the sync protocol for such a leaf.
