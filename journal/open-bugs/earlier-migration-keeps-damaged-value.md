# A damaged 0.1.0 value stays if fd4c218 migrated its store

It remains from [a fix](../bugs/migration-keeps-damaged-value.md). [Its script](../../tests/known_bugs/scripts/known/earlier-migration-keeps-damaged-value.py) shows it.

**Cause.** Only this release's migration starts the comparison with the cloud.

**Not tried.** The first open of any fd4c218 store could start it. That would also find its outdated pages, and the cloud would read each household once for every device.
