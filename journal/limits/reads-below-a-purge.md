# A read from before a purge is flagged or stale (K16)

A tombstone is the only record that a key was deleted. Once it is purged, the log of a household in which the key was created
and deleted after a read equals that of one in which another key was. In the first, a put from that read is concurrent with a
delete and must be flagged, and a read of the key's prefix is stale. The authority must give the same answer in the second.

The same holds if a restore has lost a purge: the reports bring back its horizon, but no store has the purged keys. So
[a repair's put](../bugs/repair-hides-delete-purged-in-another-log.md) is flagged if a restore has lost both it and a purge.

Keeping every tombstone would remove the case, and make a household's size grow without bound. A tombstone is kept for at least
90 days, up to a million.

A prefix read at a position that no reporting store had downloaded is stale too. Only the cloud service can make one. It may
have returned a write that the restore has destroyed, and nothing shows whether it has.
