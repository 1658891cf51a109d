# Other content took the request id of a lost refusal

**Found by.** A model tester of the core.

**Symptom.** After a restore of the store, other content was refused with the lost refusal's reason, and the original content was
an error.

**Cause.** The refusal's fingerprint had its reason in place of the content hash.

**Fix.** Two bytes of its request hash are from the content hash.

**Test.** `refusal_of_the_device_survives_a_restore_of_its_store` failed without the fix. The script passes.

**K23.** With those two bytes, one in 65,536 other contents was still taken for the original. A second entry now precedes the refusal's, with four more bytes.
`other_content_is_not_taken_for_a_lost_refusal_whose_fingerprint_it_shares` failed without it.

**Cost.** 12 more bytes of the guard for each refusal, and one more item after a restore. A refusal from before 0.5.0 has only the two bytes, as has one whose
second entry a guard has dropped because it had more entries than its limit of commits.
