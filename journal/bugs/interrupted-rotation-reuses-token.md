# After an interrupted rotation, the next one kept the same token

**Found by** a model tester of the operator's commands.

**How it showed.** `rotate-token` was killed before it removed its pending file. A later rotation exited 0 and revoked nothing.

**Cause.** The pending token was reused whatever it had been chosen for. `replace-device-issuer` did the same.

**Fix.** The pending file names the secret that its value replaces, and is discarded for any other. `--finish` takes the same lock and removes the file.

**Test.** `secret_of_an_interrupted_rotation_is_not_used_twice` saw the same token from the previous release's binary.

**Cost and limits.** Repeating a `replace-device-issuer` that had written `authority.json` replaces the issuer once more.
