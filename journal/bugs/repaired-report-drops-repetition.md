# A repaired store's late report dropped a repeated put that had replaced a later value

**Found by** a model developer, from the code.

**Symptom.** A restore lost a put of the cloud service and a phone's overwrite of it. After an override the service wrote the key, and then repeated the
put. The phone repaired an unrelated page and reported. Only its overwrite remained, with no conflict. An intact phone leaves one.

**Cause.** The repair had downloaded the restored log, so the authority took the value that the repetition replaced for one that the lost log had superseded.

**Fix.** It judges by `\0former-knowledge`, as the rechecks do.

**Test.** `late_report_drops_a_repeated_put_only_if_that_replaced_no_later_value` failed without the fix.

**Cost.** If damage hides what the store had superseded, the repetition stays as a conflict.
