# An fd4c218 leader does not finish a shard's first upload

This is from reading both releases' code. A leader commits `StartArchive` before it writes the shard's first manifest. If it dies between the two, a
successor of this release repeats the upload. One of fd4c218 repeats it only for a shard without a session, so the shard lacks its manifest
until the next `backup` or an upgraded leader. A leader of fd4c218 leaves the same state.

This release could avoid that state only by writing the manifest first. A restore would then take the manifest for the start of a
continuous archive, although webhooks and confirmations did not yet wait for it.
