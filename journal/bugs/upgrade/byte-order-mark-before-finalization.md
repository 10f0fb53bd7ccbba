# Before finalization, a byte order mark made another request ID

**Found by** a model reviewing the fix of [request-id-spelling.md](../api/request-id-spelling.md). A retry whose ID had gained or lost a byte order mark was saved again.
An ID that was only a byte order mark worked until finalization, and was refused after it, also in the retry of a saved write.

**Cause.** A controller of a2b6ac0 looks for a result under the ID with its mark, so it must be stored there. A command of that release has only one key.

**Fix.** Such a request first stores a redirection as the result of its normalized ID, in the form of a retained refusal. If that ID has a result, the request gets it instead.
Every attempt that meets a redirection is submitted again with the spelling in it. The log orders all of this, so concurrent attempts are safe. An ID that has only marks keeps them.

A retry without the mark gets an unknown outcome from a controller of a2b6ac0, or if its tenant's results are summarized. It is not saved again.

**Rejected.** Looking both spellings up before the proposal misses an attempt that is in flight.

**Tests.** `TestByteOrderMarkMakesNoOtherRequestIDBeforeFinalization`, `TestPreviousReleaseFindsTheResultOfARequestIDWithAByteOrderMark`.

**Cost.** Until finalization, a request whose ID has a byte order mark takes two log entries.
