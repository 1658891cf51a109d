# An import rejected a byte-order mark

**Found by** a model tester of clients, in the code.

**Symptom.** The library's import, which HTTP's uses, failed at line 1.

**Cause.** Only the command removed the mark.

**Fix.** The library skips it at the start of a line.

**Test.** `import_skips_a_byte_order_mark` failed before the fix.
