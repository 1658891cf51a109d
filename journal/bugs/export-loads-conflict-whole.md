# An export took 3.6 times a conflict's size in a node's memory

- **Found by:** a model developer of exports, and scripted by a model tester of the known issues.
- **Symptom:** A conflict of 300 MB added 1,100 MiB.
- **Cause:** An item was loaded and encoded whole.
- **Fix:** The export loads and encodes one version at a time.
- **Siblings:** A replica digest reads the values of an item above 32 MiB one at a time. The `household export` command still holds the whole response.
- **Test:** `export_loads_a_conflict_one_value_at_a_time`.
