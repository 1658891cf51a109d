# A new backup location evicted a recently used one

- **Found by:** a model tester of backups.
- **How it showed:** After backups to 8 new directories, a restore from the regular second location ran while the cluster served.
  Both sent a webhook.
- **Cause:** The list of locations was ordered by first use. Its update was also not atomic.
- **Fix:** Each backup moves its location to the front, by a conditional change. A restore from a location without a running
  archive also pings the cluster at its archive.
- **Test:** `new_locations_do_not_evict_a_recently_used_one` failed with the previous program.
- **Cost:** One change of the cluster map for a backup whose location differs from the last one's.
