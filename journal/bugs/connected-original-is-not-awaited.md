# `fresh_from` did not await a store that was connected while its copy replaced it

**Found by:** a model tester of the core.

**Symptom:** A booking committed without a rule that the original had saved offline shortly afterwards.

**Cause:** A store announced that it coexists only at a confirmation, which a connected daemon has every 5 minutes.

**Fix:** It does so in the step that follows each download, from a peer too. The test also showed that a one-shot sync ended before it
had uploaded its answer to a wait, so that each store needed two. A settlement now follows the answer.

**Test:** `store_that_was_connected_during_its_replacement_is_awaited`. It failed before the fix.

**Cost:** One lookup of a prefix per step.
