# The scrub missed damage under a cached page

**Found by:** a model auditor of node damage, by reading. It was K48.

**Symptom:** A bad sector under an index, a manifest, a short log range or the catalog went unnoticed while the page cache had that page.
Other replicas could be damaged meanwhile, and a restart could find the catalog unreadable.

**Cause:** Only log reads of 64 KiB or more bypassed the cache.

**Fix:** Every read of the scrub is direct, where the file system allows that.

**Test:** `scrub_finds_damage_under_the_page_cache` in `crates/homestate-storage/tests/disk_faults/mod.rs`, on the simulated file
system. It failed before the fix.

**Cost:** The scrub's bytes, at most 4 MiB/s, all come from the disk, and it writes back the dirty pages that it reads.
