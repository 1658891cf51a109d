# Two successors of one directory had the same node ids

- **Found by:** a model tester of the cluster and backup fixes.
- **How it showed:** The second restore accepted the lost successor's ids. Separately, a refusal for node ids or webhook
  targets came after the stop mark of `--allow-gaps`, which blocked a repeated `--take-over`.
- **Cause:** Equal initial nodes counted as the same deployment.
- **Fix:** `cluster init --from` draws a random id, which its nodes store in each backup. The check precedes the stop mark.
- **Test:** `restore_refuses_a_second_successor_with_the_same_node_ids_and_leaves_no_stop_mark`.
- **Cost:** The file `successor-id.json` in a successor's directory and credentials. A node without it compares only the
  ids.
