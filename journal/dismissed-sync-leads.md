# Leads about sync and the device store that are no bugs

The verdicts are model-labelled, and come from reading the code and the docs.

- **All confirmed records on a damaged page count as lost.** The page's checksum is their only one, so using any could upload a changed
  value. They are lost only if a restore has lost them too and no store has them. `docs/integrity.md` states that, and the repair reports it.
- **An export holds its snapshot while its writer blocks**, in the library, and in a daemon with less than 64 MiB free. `compact`, `verify`
  and a repair wait until it ends, because they may replace the pages that it reads. The only other choices are a copy of the export,
  for which that daemon has no room, or its failure, which [follows after 60 s](bugs/k78-blocked-export-stops-maintenance.md).
- **A daemon whose disk is full downloads again after each `max_backoff`.** That retry is how it resumes once there is space. It costs
  traffic, and breaks no promise.
- **A page that a rebuild wrote last has no hash.** `replace_database` writes a new file, and adds each page's checksum in that page's last
  write. A lost write therefore leaves zeros or a page without a checksum, and both fail the page's own check.
