# A request id above 239 bytes had no qualified name

**Found by.** A model's reading of the code.

**Symptom.** `DEVICE:REQUEST_ID` was an error, so an action whose id two devices had used could not be settled.

**Cause.** The whole name was validated as a request id.

**Fix.** A name that is too long for a request id is tried as a qualified one.

**Test.** `request_id_of_the_maximum_length_has_a_qualified_name`. It was not run without the fix.

**Cost.** None.
