# Other content took the request id of a lost refusal

**Found by.** A model tester of the core.

**Symptom.** After a restore of the store, other content was refused with the lost refusal's reason, and the original content was
an error.

**Cause.** The refusal's fingerprint had its reason in place of the content hash.

**Fix.** Two bytes of its request hash are from the content hash.

**Test.** `refusal_of_the_device_survives_a_restore_of_its_store` failed without the fix. The script passes.

**Cost.** One in 65,536 other contents is still taken for the original.
