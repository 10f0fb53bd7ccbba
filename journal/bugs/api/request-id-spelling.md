# Another spelling of a request ID was another request

**Found** by a model testing the limits. A retry whose request ID had a byte order mark was saved twice. Its twin showed in the test: the retry of a host or
cluster call with a space around its ID was refused as other content, although it was saved.

**Cause.** Request IDs, roles and steps were trimmed of white space only, and those calls hashed the ID as it was sent.

**Fix.** All use the common normalization, before the content is hashed.

The first version did so at once. A model testing it showed that an identical retry then missed the result that a controller of the previous release had saved,
so request IDs are normalized this way only from feature version 4. A second test showed the same for a retry across `cluster finalize`, so such a request also
carries its former key and hash, which the shard looks up first.

**Tests.** `TestAPI/RequestIDSpellings`, `TestPreviousReleaseFindsTheResultOfARequestIDWithAByteOrderMark`,
`TestRetryAfterFinalizationGetsTheFirstResult`.

**Cost.** About 30 bytes in the log for a request whose ID needs normalization.
