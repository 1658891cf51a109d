# A held household is restored with its overwritten writes (K49)

- **Found by:** a model developer, by reading.
- **Claim:** Those writes can fill a disk.
- **Result, by reading:** The hold needs them to merge the reports that it awaits, and the lost cluster stored them too. A restore now keeps the disks' reserves, whatever
  it writes, and fails if it lacks room: `restore_fails_on_short_disks_and_succeeds_once_they_have_space`. That test has no held household.
