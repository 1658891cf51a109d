# A bucket with versioning kept erased values (K35)

**Found by** a model reviewer of the assumptions about S3.

**Symptom.** The documents forbade versioning, and nothing checked it. Pruned backups would stay, with their erased values.

**Fix.** A new location gets an object that is then deleted. If its version is still readable, the location is refused.

**Siblings.** A location that is in use is not probed, and neither is a restore's source. Credentials without `s3:GetObjectVersion` hide the versioning.

**Test.** `a_new_location_is_refused_only_if_it_keeps_deleted_objects`, against the test's store in memory. No real versioned bucket was tried.

**Cost.** Up to three requests for each new location.
