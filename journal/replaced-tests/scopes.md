# Tests that the scopes changed

No test was replaced or removed. Each verdict is model-labelled.

| Change | Verdict |
|---|---|
| `end_to_end/restore.rs`: three functions are public | As strict |
| `layers.rs`: the modules `scope` and `scope_id` have layers | As strict |
| The simulator's statuses, decisions, feed and destroyed actions omit the actions of scopes | As strict without the kind `scopes`. With it, private actions ran no effect, and nothing checked them for repetitions. They now do, and are |
| `model_uses_only_the_scopes_of_its_server` expects one `recall`, not two | Stricter: a changed key names its scope |
