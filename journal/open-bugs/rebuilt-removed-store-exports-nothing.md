# A removed device whose store the open has rebuilt can export nothing

It remains from [a fix](../bugs/refused-sync-empties-store.md). [Its script](../../tests/known_bugs/scripts/leads/rebuilt-removed-store-exports-nothing.py) shows it.

**Cause.** The open cannot wait for the cloud's answer, and only a download ends a repair. A removal during the download has the same result.

**Not tried.** `export` of a store under repair could list the rows of the table `salvaged`, marked as incomplete.
