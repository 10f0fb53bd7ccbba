# A client with a short timeout never retired a key

**Found by** a model reviewing the fix of [key-retirement-drops-packets.md](key-retirement-drops-packets.md), which caused it.

**Cause.** Each attempt of `retire` began its wait of 2 s again, so a call with a timeout of 2 s always ended first.

**Fix.** A controller remembers when it first found every process on the new key. If the rest of the wait exceeds the call's timeout, the call fails at once with
`failed_precondition`, not saved, and a later attempt succeeds. `key rotate` repeats it. The wait for acknowledgements takes at most half of the remaining time.

**Rejected.** Finishing the step after its call has ended would let it outlast the revocation of its token.

**Test.** `TestCallsWithAShortTimeoutRetireAKey`.

**Cost.** Such a client needs a second call.
