# A handler that had run was `not_run` if its program was gone afterwards

**Found by:** a model tester of the clients.

**Symptom:** A handler paid, its directory was renamed, and it exited 127. `not_run` freed the idempotency key.

**Cause:** The program was looked up after the exit.

**Fix:** It is looked up only before the start. A handler that was started is never `not_run`.

**Siblings:** `action submit`, `sync`, `serve` and `mcp` share `EffectCommand::run_effect`. The bindings return
`not_run` only before they call the handler.

**Test:** `a_handler_whose_program_is_removed_while_it_runs_is_unknown` fails on 0.4.0.

**Cost:** One more `sh` for each effect whose command is a single program without a literal path.
