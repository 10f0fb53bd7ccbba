# Tags could not be replaced at their limit

Found by a model reviewing the code. With 65,536 tags, replacing a port's 16 by one was refused.

**Cause.** New tags were counted before the old ones were released.

**Fix.** Near the limit, a port's or rule's replaced tags are released first. This needs feature version 4.

**Test.** `TestTagsAreReplacedAtTheirLimit`.

**Cost.** None.
