# A repair sent a held action ahead of a damaged write that a peer still had

- **Found by:** a model tester of clients.
- **Symptom:** the cloud showed the action's write without the earlier one. If the action overwrote it, the old value returned as a conflict.
- **Cause:** only salvaged pending rows waited for the holders of a lost write.
- **Fix:** an action that has writes and no record waits as a write that follows all others, also after a cloud restore.
- **Test:** `held_action_waits_for_a_damaged_write_that_a_peer_has`.
- **Cost:** such a repair shows nothing until the holders have synchronized. The store has no order between actions and writes, so an
  action that preceded the lost write waits too.
