# A host whose disk hung stopped applying changes

**Found** by a model testing the core. While a host's fsync did not return, it applied 64 updates and then none, so it kept a deleted port and started no VM.
`status` named no problem.

**Cause.** The only acknowledgement meant "durable", and the frontend's window and timeout counted from it. A disk that fails with an error had the same effect,
for 15 s of each session. Only an error counted as a failed disk.

**Fix.** `Report.applied_sequence` opens the window, and confirms nothing. A host sends it after 12 unsaved updates, and after each update while a commit has
taken 250 ms or the disk has failed. A commit of over 5 s is reported as a disk error.

**Tests.** `TestHostWhoseDiskHangsGetsEveryUpdateAndConfirmsNone`, `TestHostReportsAppliedUpdatesButNoVersionWhileItsDiskHangs`,
`TestCommitAgeShowsAHangingDisk`.

**Cost.** None with a healthy disk. Both the agent and its frontend need the fix.
