# No token could run `status` while a restore waited

A model testing the operator's tools replaced the operator token, restored an earlier backup, and left one controller stopped. The backup's token table named the old token
as the emergency token, and the certificate policy refused that. The replacement was in the payload of the epoch that had not started.

Without a quorum, a controller now authenticates with the table that its pending payloads will produce. The replicated table is unchanged.
The test is `TestPendingEpochShowsItsEmergencyToken`. The cost is one copy of the table until the epoch starts.
