# `audit list` did not say that records were missing

**Found by** a model testing the operator's tools. After a restore on empty disks, it printed one of three records without a notice. Only `-o json` had `incomplete`.

**Cause.** The table had only the records.

**Fix.** A paged list with `incomplete` prints a warning. The other lists already print that field, or their unresponsive servers.

**Test.** `TestIncompleteListHasAWarning`.

**Cost.** None.
