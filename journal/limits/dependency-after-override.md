# A write without its dependency, after a gap and an override

A gap in the archive loses the writes D and W, where W depends on D. Only the full replica F has D. The operator overrides the hold or removes F,
or F is restored from a backup. W then reaches the cloud in one of two ways:

- A leaf has W, and D is outside its subscription or superseded there.
- The cloud service sends W with a token from the lost log.

If F never returns, D is destroyed, and the cloud can only show W without D or drop the confirmed W. It shows W. If F returns later, the runs
look alike until then, so W is visible first. Withholding W until F has reported would be the hold that the operator has just ended.

Without an override, a removal or a device's restore, the hold awaits F, and causal order holds. The checker accepts a missing D only under such
a waiver, and only until the reader has synchronized after an intact holder.
