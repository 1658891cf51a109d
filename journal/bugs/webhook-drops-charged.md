# A webhook's valid `charged` or `outcome` was ignored

**Found by.** A model tester of the leads.

**Symptom.** A 200 with `{"charged": 500}` was charged the declared 10 if its `result` had a lone surrogate or a Latin-1 byte, or
if the amount was `500.0` or `"500"`. A UTF-16 body that said `failed` counted as `succeeded`.

**Cause.** One invalid field discarded the whole report, and a body that did not start with the byte `{` counted as no report.

**Fix.** The body is decoded from UTF-8, UTF-16 or UTF-32, and each field is parsed alone.

**Test.** `integer_charge_applies_in_any_notation_and_beside_an_invalid_result` and `body_in_utf_16_or_utf_32_is_decoded` failed
without the fix. The script passes.

**Cost.** An `outcome` beside an invalid `result` now applies, where it was `unknown`. A body with `charged` or `result` twice is
`unknown`.
