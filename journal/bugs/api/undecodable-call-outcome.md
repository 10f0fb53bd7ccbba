# An undecodable call had no outcome, or a wrong one

**Found** by a model testing the core. Host and cluster calls with a misspelled field, and oversized writes, had no outcome, so a client that follows the manual
retried them. Conversely, the retry of a saved write with an invalid timeout header was `OUTCOME_REFUSED`.

**Cause.** Connect reports such errors before any interceptor. A wrapper marked every HTTP 400 of `Write` as refused, and nothing else.

**Fix.** For each unary call that changes state, a response that precedes decoding is withheld, and written again with the detail, the header and the field, in
all three protocols. A complete message that is invalid or too large is refused. Any other failure is not saved, which says nothing about other attempts.
Connect has no typed errors for these, so the test pins its texts.

**Tests.** `TestAPI/UndecodableCalls`.

**Cost.** One descriptor lookup for each call.
