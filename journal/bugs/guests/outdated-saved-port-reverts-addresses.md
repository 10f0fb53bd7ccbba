# A restart applied an outdated saved port to its namespace

**Found by** a model testing the packet path. A port gained an address while its host's disk was full. A restart deleted that address until the session began, and the guest's own route was gone for good.

**Cause.** The saved port was taken for the latest, although the device's alias named another. A rolled-back disk did the same.

**Fix.** If the two differ, the device stays as it is until a frontend has sent the host's ports.

**Test.** `TestOutdatedSavedPortIsNotApplied`.

**Cost.** An agent that is killed between saving a change and applying it completes it only with a frontend.
