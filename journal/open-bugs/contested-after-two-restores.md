# `contested` after two restores

These remain of [a fix](../bugs/two-restores-contest-seen-commit.md). Each has a script, and neither fix below has been tried.

- **`two-restores-miss-contested`.** If two lost logs have one fork, a write of the second is compared with the commit's position in the first.
  `\0seen-commits/` shows only that an author had seen a commit. To show the opposite, every rewind would have to write a complete list.
- **`lost-report-contests-seen-service-commit`.** The authority compares the write with the position of the service's commit in the first lost
  log. `ReuploadWatches::check_write` should use `SeenCommits::find_position`, as a device does.
