# A write of the cloud service without a token superseded markers

**Found by** two model testers, independently: once with `writers`, and once with a removed device (`cloud-put-drops-kept-value`, the same bug).

**How it showed.** The cloud kept owners' values beside an unauthorized write. The service put the key without `replaces`.
The owners' values were gone, and the unauthorized one stayed.

**Cause.** In a conflict such a write supersedes its device's own versions. Markers and the service share `DeviceId::CLOUD`.

**Fix.** A version is the service's own only if its actor is the epoch of its position. Markers have always had another actor,
so this holds for existing logs. Puts, deletes and the writes of actions and reports share `get_implicit_basis`.

**Test.** `write_of_the_cloud_service_without_a_read_supersedes_its_own_version_and_no_marker` failed before the fix.

**Cost.** A write of the service that a device uploaded again after a restore has a position in another epoch. If it is in a
conflict, only a write with a token supersedes it.
