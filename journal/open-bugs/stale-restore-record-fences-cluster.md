# A stale record of a restore fences a cluster that cannot read the named location

- **Found by:** a model developer, as the remainder of [a fix](../bugs/restore-record-fences-without-marker.md).
- **How it shows:** A drill has its copy at the second location's path, and reaches a third location but not the archive. The running
  cluster cannot read its second location, and answers writes with 503 until `move-archive`.
- **Cause:** Only the named location contradicts a record, and a node remembers that only until its restart. By the code, the same holds
  for the record of an earlier attempt and for a replaced cluster's late record.
- **Left to try:** A ping at every location that gets a record, and no late record from a replaced cluster. Without the fence,
  [two clusters would serve](../bugs/unreadable-second-location-does-not-fence.md), which is worse.
