# add-node moved leaders out of the preferred zone

**Found by** a model tester of the operator's procedures.

**How it showed.** Before the added node had any replica, 11 of 24 leaders left the preferred zone.

**Cause.** A voter that was no target ranked below every target, also those in other zones.

**Fix.** A voter in a preferred zone ranks above the other zones until its replacement is a voter.

**Test.** In the consensus simulation, `preferred_zone_keeps_the_leaders_until_its_added_node_has_replicas`, which failed without the fix.
