# A download that could not send took every permit of its household

**Found by** the simulator, in seed 940081720.

**Symptom.** Two stores' uploads were never evaluated, so a restore hold did not end.

**Cause.** A half-open session had a full window, and was a small catch-up behind, which ranks above an upload. Each round made it
due again, and the cloud service's requests kept a round in flight. Each permit went to that session, which sent nothing.

**Fix.** A permit passes to the next session if a download queues nothing.

**Test.** `download_with_a_full_window_does_not_starve_an_upload_under_continuous_rounds`.

**Cost.** None.
