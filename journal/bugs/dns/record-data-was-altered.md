# The resolver altered records with a backslash

**Found** by an independent tester. A CAA or URI record lost a backslash, which also breaks its signature.

**Cause.** The agent decoded each record and encoded it again. The library reads those two fields without escaping them, and writes them as if they were escaped.

**Fix.** Only the types that may have compressed names are decoded (RFC 3597). All others keep their bytes, so no other type can have that bug.

**Test.** `TestRecordDataIsPassedOnUnchanged`.

**Cost.** A second pass over the names of a response.
