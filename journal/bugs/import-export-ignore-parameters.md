# The daemon's `import` and `export` ignored unknown parameters

**Found by** a model tester of the clients.

**Symptom.** `import?dry_run=true` saved its lines, and `export?prefix=public/` returned every item.

**Cause.** Neither handler read the query string.

**Fix.** Both answer any query with 400.

**Test.** `import_and_export_reject_parameters` failed before the fix.

**Cost.** None.
