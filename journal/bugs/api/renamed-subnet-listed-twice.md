# A renamed subnet was listed twice or never

Found by a model testing the core. A rename between two pages moved it across the cursor.

**Cause.** The cursor was the last name.

**Fix.** The cursor of `ListSubnets` has the IDs listed so far. A cluster issues it after finalization, because the previous release accepts only names.

**Test.** `TestRenamedSubnetIsListedOnce`.

**Alternatives and mistakes.** Paging by ID would give up the order by name.

**Cost.** A page token takes a few bytes for each listed subnet.
