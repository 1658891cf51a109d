# `backup/late-report-resends-reported-writes`

Found by a model tester of recent fixes. Rank 3. **Regression** of 96be7935: 72a7d44c passes. It may be a deliberate cost that needs only a sentence in the docs.

**Promise.** SYN-1, docs/sync.md: a sync sends only what the other side lacks.

**Trigger and result.** After an override, any policy after the fork, even `{}`, makes each late store upload its whole lost log with values, although the cloud has it.
With 40,000 lost writes each of two stores sent 30.6 MB (848 bytes under 72a7d44c), and the household's `stored_bytes` was then 91 MB (61 MB).

**Cause.** `includes_duplicates = has_rule_after(..)` (reupload/upload.rs) now also applies after the hold, whether or not any write is forbidden.
