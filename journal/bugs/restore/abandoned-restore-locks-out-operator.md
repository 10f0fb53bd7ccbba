# An abandoned restore left the next one without an operator token

A model testing the fixes of restores found this fault of theirs. Controllers had begun to carry the payload of an epoch that never started into the next. That payload
revoked the first operator token, and omitted the replacement because its own backup had it. The next restore used an older backup.

A payload now always has the valid permanent operator tokens of its own state, at about 60 bytes each.
The test is `TestPayloadOfAnAbandonedRestoreLeavesAnOperatorInAnOlderBackup`.
