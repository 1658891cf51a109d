# No peer could repair a store that was damaged before its upgrade

**Found by** a model tester of the repair's fixes.

**Symptom.** A hub that had the whole log was refused, because "its list of removed devices is lost".

**Cause.** The previous release keeps no [such list](repair-forgets-removal.md), and a store without it refused every peer.

**Fix.** It accepts a peer whose log reaches its own former head. No replica gives a removed device the log through its removal.

**Test.** `a_store_without_revocations_accepts_only_a_peer_that_has_its_whole_log`. It failed before the fix.
