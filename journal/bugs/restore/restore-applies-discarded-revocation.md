# A restore applied a revocation that was never saved

**Found by** a model reviewing the code. A deposed leader's directory had an uncommitted `token revoke`, which a later term had discarded. `--revocations-from` revoked the token, also
if a current directory was named too.

**Cause.** Each directory's whole log was applied, because the last acknowledged entry usually follows the stored commit index.

**Fix.** A log ends at its commit index if the backup, the prepared directory or another named one has committed a later term of that epoch. That one has every entry that was saved.
A rollback breaks this argument, so the rule is off if a manifest records one. A term from `progress.json` would not do: it comes without the entries.

My first version also cut the prepared survivor's own log, although the epoch starts from all of it. A recovery could then revoke the operator token without importing its replacement.
A model running the end-to-end tests found that; `TestRecoveryReadsTheSurvivorsLogBeyondItsCommitIndex` covers it.

**What cannot be fixed.** The directory is the same whether the entry was acknowledged or discarded. If the command reads nothing of a later term, it must revoke in the first case, and so does in
the second: `TestKnownIssueRestoreFromADeposedLeaderAloneImportsItsDiscardedRevocation`.

**Test.** `TestRestoreImportsNoRevocationThatALaterTermHasDiscarded`.

**Cost.** The command reads those logs once more.
