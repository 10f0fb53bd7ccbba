# A recovery on an outdated survivor discarded the current one's logs

**Found by** a model testing the operator's tools. A controller was replaced under its name while another was down. A recovery that was prepared on the latter lost 20 of 20 acknowledged ports.

**Cause.** A node took its logs into a new epoch only if its member ID was unchanged. The prepared controller knew the former ID.

**Fix.** The node reads from its logs which epoch they belong to, and compares that with the epochs that the recovery continues.

| The logs are | Result |
|---|---|
| Of an epoch that the recovery continues | They take part, whatever the member ID. |
| From before a restore, or from before a recovery that served without them | They are moved aside, as that procedure had accepted. Their terms could outrank the current history. |
| Of any other epoch, or the prepared controller has another address for the node | The node refuses, and both `/readyz` say what to run. |

`recover --backup` had the same weakness: a backup of a discarded history could outrank a survivor's log by its term. A snapshot of an earlier epoch now gets the lowest term,
and one of an epoch that the controller has missed is refused.

**Tests.** `TestRecoveryKeepsTheLogOfASurvivorWithANewMemberID`, `TestSurvivorRefusesARecoveryThatHasMissedItsEpoch`.

**Cost.** A node reads its logs once more when its epoch or ID changes. The manifest and the hello have a new field each, which earlier releases ignore.
