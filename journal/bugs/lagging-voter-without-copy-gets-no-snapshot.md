# A voter without a copy of a damaged household got no snapshot

- **Found by:** a model tester of the cluster.
- **How it showed:** A household was created while a voter was down, and then damaged on both other replicas. The shard stayed without redundancy.
- **Cause:** A snapshot waits until each voter has reported its copy as damaged. A replica that was behind only refused the repair.
- **Fix:** Such a replica looks the household up, and reports an absent one as it does a damaged one.
- **Test:** `voter_that_missed_the_creation_of_an_unrepairable_part_gets_a_snapshot` failed without that report. The tester's script passes.
- **Cost:** None.
