# Another spelling of a request ID was another request

**Found** by a model testing the limits. A retry whose request ID had a byte order mark was saved twice. Its twin showed in the test: the retry of a host or
cluster call with a space around its ID was refused as other content, although it was saved.

**Cause.** Request IDs, roles and steps were trimmed of white space only, and those calls hashed the ID as it was sent.

**Fix.** All use the common normalization, before the content is hashed.

**Tests.** `TestAPI/RequestIDSpellings`.

**Cost.** While controllers of both releases run, they disagree about an ID that needs normalization.
