# An export took a deposed leader's segment as proof that a household was idle

**Found by** a model tester of the operator's procedures. The second cause was found by reading the code, after one of that tester's random runs had a wrong export.

**How it showed.** A leader was paused, and its successor confirmed a write and died before archiving it. The first leader resumed, and `household export --at` exited 0 without the write.

**Cause.** A segment that lacks a household shows that it was idle at the segment's time. That was false in two cases: the writer no longer led the shard, or the household changed between the listing of the logs and the reading of the clock.

**Fix.**
- After it has collected a segment, the writer confirms each shard's leadership. Without that, the section's times are unknown. It is still written, because it may be the last copy.
- The coverage of a stopped archive and the export's own head need the same confirmation.
- A household that changed during the collection, or could not be read, gets an empty piece.

**Tests.** `segment_of_a_deposed_leader_does_not_hide_a_write_from_an_export` and `a_write_during_the_collection_of_a_segment_is_not_taken_for_a_later_one`.

**Cost.** One round trip to a quorum before each segment. A shard that loses its quorum delays one segment of its node by up to 3 s. Segments of earlier releases are trusted as before.
