# A second damaged store removed the value that a destroyed write had overwritten

**Found by** the simulator, in seed 991037897 on 19431103.

**Symptom.** A restore and damage to two stores destroyed an overwrite. The put that it had replaced disappeared too, beside a concurrent one.

**Cause.** A repair keeps the older values of a key whose live write is destroyed and not in the log. The first store's reupload had
skipped that write, so the second found its sequence in the log.

**Fix.** A skipped write without a copy counts as missing.

**Test.** `value_stays_if_another_store_has_skipped_its_destroyed_overwrite` failed without the fix.

**Cost.** None.
