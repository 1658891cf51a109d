# A store's late report drops the pending webhooks that were committed after the hold, and leaves them charged

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/late-report-abandons-new-webhooks.py`.

- Rank 2. Promises: WEB-4; webhooks.md: after `resume-outbox` committed effects "start at once"; guarantees.md: after an override "Webhooks and escrow stay safe".
- Trigger: a restore loses one webhook's commit that the phone has. The operator overrides the hold. A new webhook commits and waits (the script uses `pause-outbox`). The phone returns and reports.
- Expected: only the reported commit is `unknown`, and the new webhook is sent. Got: the new one is never sent, is `unknown`, and stays charged 500.
- Cause: `handle_event` (crates/homestate-core/src/contract/mod.rs) calls `outbox::abandon_effects(context, None)` whenever an upload has `OUTBOX_KEY`. That ends every entry of the merged outbox, not only the uploaded ones.
- Repeated: 3 of 3. Control (the phone reports after the override, before the new commit): exit 0. common.py: `operator`.
