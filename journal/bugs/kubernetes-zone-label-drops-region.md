# `--zone` removed a node's region

- **Found by:** a model tester, from bug reports of other systems.
- **Symptom:** Nodes that started with the Kubernetes manifest lost their regions.
- **Cause:** `--zone` replaced the whole `REGION/ZONE`, and the host's label has no region.
- **Fix:** A zone without a region keeps that of the join secret.
- **Siblings:** None.
- **Test:** `zone_without_a_region_keeps_the_previous_region`. The manifest itself has not been run.
- **Cost:** `--zone` can no longer remove a region.
