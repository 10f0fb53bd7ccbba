# Witnesses with full disks blocked a removal

**Found by** a model testing the operator's tools. The removal hung, `status` was clean, and `cluster confirm` changed nothing.

**Cause.** A witness counted as present if it had any record. The move needed a majority to store the new one.

**Fix.** A process that is behind the latest record, and has stored none for 5 s, counts as lost for every change. It is replaced and not chosen. If most are lost, `status` says so, and
`cluster confirm` replaces them. It still answers for a start, because what it stored remains true.

**Test.** `TestOperatorReplacesWitnessesThatCannotWrite`.

**Cost.** None.
