# Another spelling of a request ID was another request

**Found** by a model testing the limits. A retry whose request ID had a byte order mark was saved twice. Its twin showed in the test: the retry of a host or
cluster call with a space around its ID was refused as other content, although it was saved.

**Cause.** Request IDs, roles and steps were trimmed of white space only, and those calls hashed the ID as it was sent.

**Fix.** All use the common normalization, before the content is hashed.

The first version did so at once. A model testing it showed that an identical retry then missed the result that a controller of the previous release had saved,
so request IDs are normalized this way only from feature version 4.

**Tests.** `TestAPI/RequestIDSpellings`, `TestRequestIDIsNormalizedAsInThePreviousReleaseUntilFinalization`.

**Cost.** If such an ID is first sent before `cluster finalize` and retried after it, the retry misses the first result.
