# A restore from a snapshot did not await a device with a placeholder

- **Found by:** a model tester of backups.
- **How it showed:** A restore had lost the device's enrollment. It was idle at a later backup, and then committed an action. A restore
  from that backup began no hold, and the same `idempotency_key` committed again.
- **Cause:** `RestoreState::apply` skipped every placeholder.
- **Fix:** A restore from a snapshot awaits the placeholders that its log has.
- **Test:** `placeholder_is_awaited_only_by_a_later_restore_from_a_snapshot`, which was not run without the fix. The tester's script
  showed the bug, and passes.
- **Cost:** Such a hold waits for one more device.
