# An erasure was quadratic in the service's actions that had read its prefix

**Found by:** a model tester of limits.

**Result:** Its script passed once after the fixes of `write-after-erasure-is-quadratic.md` and of the erasure's rounds:
ten times the actions took 8.8 s against 0.7 s, and it allows 25 times. Which fix did that is not established, and it has
no test of its own.
