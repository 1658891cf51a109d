# A large action was answered with the commit of other content

**Found by** a model developer, from a lead. A test reproduced it on a real cluster.

**Symptom.** The cloud service submitted an action of over 64 KiB during a restore hold. A store then reported a lost commit of other content
under that request id. The call returned `committed`, although none of its writes was applied.

**Cause.** A small submission was repeated after the hold, which compares the content. A large one drops its body and waits with a status request.

**Fix.** Both waits compare the record with the action's content hashes, whatever held it. The status request has them in a header.

**Test.** `large_held_submission_is_answered_only_with_the_reported_commit_of_its_content` failed without the fix.

**Cost.** The receiving node parses and hashes a large action that is held. An fd4c218 leader ignores the header.
