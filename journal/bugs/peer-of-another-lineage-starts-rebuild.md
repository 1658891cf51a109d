# A peer with a longer log of another lineage started a rebuild that only the cloud could end

- **Found by:** a model review of the code.
- **How it showed:** After a cloud restore, a damaged store synchronized with a hub that had the restored log. Its intact items were then
  unreadable until it reached the cloud.
- **Cause:** The store compared only the lengths of the two logs.
- **Fix:** It defers its `Hello` until the peer's. If their epochs differ, an empty `Writes` at its cursor goes first, which a peer without that
  cursor refuses, and the rebuild waits for `Welcome`. An initial empty `Seen` keeps two damaged stores from waiting for each other.
  A rewound store refuses every peer, as an intact one does.
- **Tests:** `damage/peer_lineage.rs`. `a_peer_with_a_longer_log_of_another_lineage_causes_no_rebuild` failed without the fix. On the real
  programs, a hub of this release or of fd4c218 is refused after a restore, and repairs the store after a restart of the cloud.
- **Cost:** Up to one more round trip for a repair by a peer. There is no new message. An fd4c218 peer that dials such a store takes the
  refused message for progress, and so does not increase its backoff.
- **Limits:** A store that cannot read its cursor compares only the lengths.
