# `--json` panicked on a full disk

**Found by** a model tester of clients.

**Symptom.** Exit code 101.

**Cause.** The error was printed with `println!` to the output that had just failed.

**Fix.** A failed write of the error is ignored, on both outputs.

**Test.** `output_on_a_full_disk_is_an_error` failed before the fix.
