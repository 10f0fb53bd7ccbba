# A list flag kept only its first line

Found by a model testing the clients. `--remote-prefix "$(cat blocklist)"` exited with 0 and saved one prefix of a deny rule.

**Cause.** pflag reads a list as one CSV record.

**Fix.** `Execute` wraps the flags of every command, daemons included, and splits lists at commas and line breaks. A scalar list in an `apply` file uses the same function.

**Test.** `TestFlagValues/LineBreaksSeparateElements`, `TestLineBreaksSeparateListElements`.

**Alternatives and mistakes.** A flag type of our own would have to be remembered at each new declaration. The wrapper made the help text print `(default [])`, which a test now checks.

**Cost.** CSV quotes are no longer removed from elements.
