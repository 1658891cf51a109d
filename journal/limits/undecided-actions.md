# Actions that stay `held` on their device

Both cases (K47) are waits that protect the finality of a decision. `held` claims no decision.

- **An expired action reads as `held` until its device reaches the gate.** If it was sent, the gate may have committed it before the expiry.
  If it was not, a local refusal would be safe only while the monotonic clock proves the expiry, since the policy's default may have changed and no
  wall clock is trusted. That would be a feature: the action never commits either way, and `action cancel` ends it offline.
- **`cancelling` is permanent on a removed device.** The gate may have committed the action before the removal, so the device cannot call it
  refused, and a removed device receives nothing more. Every other device has the decision.
