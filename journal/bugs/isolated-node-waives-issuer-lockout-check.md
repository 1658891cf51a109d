# An isolated node waived the precondition of `replace-device-issuer`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A device was locked out without `--lock-out-unknown-devices`.
- **Cause:** The command read an unconfirmed status.
- **Fix:** It reads the configuration, which the metadata group confirms.
- **Siblings:** [show-archive-answers-from-isolated-node](show-archive-answers-from-isolated-node.md).
- **Test:** Its script. `isolated_node_does_not_answer_for_the_archive` covers the shared cause.
