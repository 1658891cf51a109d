# Release 0.4.0 could write to an upgraded store or data directory

**Found by** a model reviewer of the replaced tests.

**Symptom.** 0.4.0 opened a store that this release had written. It ignores the trailers of records, so a rewrite dropped them.

**Cause.** The formats had changed without a new version.

**Fix.** A store and a node's WAL have version 4. Opening raises it, and converts nothing.

**Siblings.** A backup location keeps its version: 0.4.0 cannot open an upgraded cluster, but could restore its archive on empty nodes.

**Test.** `opening_raises_the_format_version_above_that_of_release_0_4_0`, the fixtures `0.4.0/`, and `backup/upgrade.py` with each released program.

**Cost.** No return to 0.4.0, as after each earlier upgrade. The peer protocol had already ruled out a rolling upgrade.
