# If the copy of the cluster directory that started a token rotation is lost, `rotate-token` revokes neither token without `--force`

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/operator/lost-rotation-blocks-token-rotation.py`.

- Rank: 3
- Regression: no

**Promise.** SEC-6, and step 3 of "A node is stolen" in docs/credentials.md ("Rotate both tokens").

**Trigger.** One copy of the cluster directory runs `rotate-token admin`, and is lost before `--finish`. From the offline copy, whose token is still accepted, `rotate-token admin` exits 1 with "another copy ... has started a rotation; use its admin.token", and `--finish` with "start the rotation again". Both tokens of the lost copy stay valid. By the code, only a hand-written `PUT /v1/admin/cluster/tokens/admin` ends it.

**Cause.** In `launcher/rotation.rs`, `start_token_rotation` refuses an unknown second hash, and `finish_token_rotation` refuses unless the directory's token is the last one. No option abandons a rotation.

**Repeated** 2 of 2, and on fd4c218. The control exits 0.
