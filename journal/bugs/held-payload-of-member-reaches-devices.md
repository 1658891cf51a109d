# A signed-in member's held payload reached other members' devices

**Found by:** a model tester of the gate.

**Symptom:** The payload of a schedule was in another member's `store.sqlite`.

**Cause:** A held action is a replicated item, and only a device removed the payload before it sent one.

**Fix:** `omit_private_payload` does that for the submissions that the gate prepares.

**Siblings:** Groups, whose sum may need an approval. If the policy adds an approval later, the action asks for a
resubmission, so that nobody approves it without its payload.

**Test:** `held_action_keeps_its_payload_only_for_an_approval`.
