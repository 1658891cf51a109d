# An action with `on_unavailable: refuse` was held behind an upload

**Found by** a model tester of the gate.

**Symptom.** `action submit` ended with `held` although the action had not left the device, and a later sync committed it.

**Cause.** A welcomed session counted as able to send at once, whatever it had yet to upload.

**Fix.** The session publishes whether its last step left writes that wait for the link. Such an action is then refused as `unavailable`.
A call that may wait first gives the upload up to 5 s.

**Test.** `action_that_must_not_be_held_is_refused_while_an_upload_waits`, which failed without the fix.

**Cost.** Such an action is refused during a long upload, also where it would have committed after it.
