# A list holds every unindexed key (K60)

`known_issue_list_holds_every_unindexed_key` reproduces it with a storage whose indexer does not run: after 40 MB of keys, a list of 10 items leaves over 24 MiB in the cache.
No option was built.

| Option | Obstacle |
|---|---|
| Delay a household's uploads while its unindexed keys exceed a limit | Followers apply what the leader commits, so their backlog must reach the leader, as the disk allowance does. A reconnect storm defers indexing on purpose |
| Index in bounded slices, and make a list wait for that | The list then takes as long as the indexing |
