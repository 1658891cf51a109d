# A write without its dependency, after a gap and an override

A gap in the archive loses the writes D and W, where W depends on D. Only the full replica F has D. The operator overrides the hold or removes F,
or F is restored from a backup. W then reaches the cloud in one of two ways:

- A leaf has W, and D is outside its subscription or superseded there.
- The cloud service sends W with a token from the lost log.

If F never returns, D is destroyed, and the cloud can only show W without D or drop the confirmed W. It shows W. If F returns later, the runs
look alike until then, so W is visible first. Withholding W until F has reported would be the hold that the operator has just ended.

That was tried: the merge of the leaves' reports also awaited each overridden full replica. W then stayed invisible, and 12 of the other 119 tests
of leaves and overrides failed. No leaf could sync until the lost device was removed, and a confirmed write of that device reached no replica. The
gate meanwhile decides without the leaves' commits and idempotency keys. A removal would again leave the choice above.

That argument needs a confirmed W. The cloud could refuse the service's new write with such a token, which nobody has tried.

Without an override, a removal or a device's restore, the hold awaits F, and causal order holds. The checker accepts a missing D only under such
a waiver, and only until the reader has synchronized after an intact holder. Test:
`known_issue_write_that_a_leaf_returns_after_an_override_lacks_its_dependency`.

A confirmed removal that a gap loses, and that no store has received, has no copy either. The restored cloud equals one that never got the request.
