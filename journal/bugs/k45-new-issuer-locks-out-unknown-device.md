# A new device issuer locks out a device whose enrollment a restore has lost (K45)

- **Found by:** a model developer, by reading [the fix of unlisted devices](lost-enrollment-stays-unlisted.md).
- **Symptom:** Its placeholder has no key, so its renewal is refused.
- **No fix, by argument.** Storing the key of its certificate is the obvious one. But after a restore with a gap, the only evidence of that device is a certificate
  of the issuer that is being replaced. A thief of that issuer can present the same certificate, and the replacement must lock the thief out. The cloud cannot tell the two apart.
- **What holds:** A device that any store has reported keeps its key. `replace-device-issuer` refuses without `--lock-out-unknown-devices`, which a test in
  `procedures/backups/lineages.rs` checks.
