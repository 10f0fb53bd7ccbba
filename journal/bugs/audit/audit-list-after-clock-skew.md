# A tenant's audit list omitted writes after a step of the clock

**Found by** a model testing the operator's tools. A new leader whose clock was 20 s behind saved five writes with a time in the hour before the tenant's creation.
The list had versions 7 and 1, and said that it was complete.

**Cause.** Keys begin with the hour, and the backward scan ended at version 1. Without that end, the order would still have been wrong.

**Fix.** If a page's versions are not consecutive, the query to all controllers asks for the order of versions. Each store then merges the tenant's hours.

**Test.** `TestAuditListIsInOrderOfVersionWhateverTheClocksOfItsLeaders`.

**Cost.** Such a page takes up to three seeks for each hour of the store.
