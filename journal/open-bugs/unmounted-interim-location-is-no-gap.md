# A household's restore ignores an unmounted interim location

**Found by** a model tester of the fixes.

**Cause**, from reading. `find_copy_gap` ignores errors from the locations of `list_successors`.

**Not attempted.**
