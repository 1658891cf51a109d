# A sync that the cloud refused still rebuilt a damaged store

- **Found by:** a model tester of clients.
- **Symptom:** after one `sync`, a removed device or one of a deleted household could never export its intact items. A node without a
  quorum, a replaced cluster or a peer with a shorter log also ended local reads.
- **Cause:** a session rebuilt the store before the other side had accepted it, and only a download ends a repair.
- **Fix:** a store that needs a rebuild sends the `Hello` of an empty store. The cloud's `Welcome`, or the `Hello` of a peer whose log is
  as long, starts the rebuild, and the same session downloads the log. A refusal is stored as in any session.
- **Tests:** `an_unanswered_or_refused_session_causes_no_rebuild`, `a_peer_that_lacks_a_part_of_the_log_causes_no_rebuild`.
- **Cost:** one more scan of the pages for each rebuild, and one for each refused session. A bad sector adds 2 s to each.
- **Failed attempt:** the damaged store's own `Hello` needs its pages and a second connection.
- **Not covered:** the open rebuilds a store whose WAL is damaged, because none of its pages can be trusted. A removal or an outage
  during the download also leaves the store without items. A removed device [can export them](rebuilt-removed-store-exports-nothing.md).
