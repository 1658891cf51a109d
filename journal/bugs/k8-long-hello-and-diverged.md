# A rewound device on short connections (K8)

Both halves were already fixed, and their tests pass.

| Message | Fix | Test |
|---|---|---|
| A reupload's `Hello` | [Manifests](../manifests.md) | `reupload_ends_in_sessions_that_are_shorter_than_its_actor_table_and_its_bitmap` |
| `Diverged` | [It lists 64 epochs](diverged-is-not-resumed.md) | `device_finds_the_fork_in_sessions_that_are_shorter_than_the_list_of_epochs` |
