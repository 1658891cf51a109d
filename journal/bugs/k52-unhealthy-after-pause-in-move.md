# A cluster stayed unhealthy after a pause during `move-archive` (K52)

- **Found by:** a model tester of 0.4.0, once. Another once saw a new shard without a backup after 8 s.
- **Not reproduced.** In 73 moves between S3 locations without client load, a node was paused for 0.5 to 12 s. Each cluster was healthy within 0.4 s of the command's end.
  Earlier, 174 moves between directories under load and 40 additions of shards showed nothing either. The additions were not repeated.
