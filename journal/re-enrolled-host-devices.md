# A re-enrolled host could neither attach nor detach its guests

**Found by** a model testing the packet path. `port attach` failed with `ALREADY_EXISTS`, and `port detach` with `NOT_FOUND`.

**Cause.** A device's alias names its agent by the host ID, which a new enrollment changes.

**Fix.** Both commands accept a device of the named port whose agent is not running. A running agent holds an abstract socket address, which has the same scope as the devices.

**Test.** `TestDevicesOfAnEarlierEnrollmentCanBeAttachedAndDetached`.

**Rejected.** Taking devices over without a command would steal those of a stopped agent in the same network namespace.

**Cost.** A refused attach or detach lists all devices once.
