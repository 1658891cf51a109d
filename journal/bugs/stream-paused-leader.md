# A forwarded change stream stayed open after its leader was replaced

- **Found by:** a model tester of the cloud node.
- **How it showed:** After a SIGSTOP of the leader, a stream through another node sent nothing and did not end.
- **Cause:** The forwarding node watched for a change of leader only until the head of the response.
- **Fix:** Every forwarded body ends once its leader is replaced and has been silent for 5 s. A body with a length ends
  with an error.
- **Test:** `forwarded_stream_ends_when_its_paused_leader_is_replaced` in the `server` tests failed before the fix. The
  script passes.
- **Cost:** None.
