# A re-enrolled host could neither attach nor detach its guests

**Found by** a model testing the packet path. `port attach` failed with `ALREADY_EXISTS`, and `port detach` with `NOT_FOUND`.

**Cause.** A device's alias names its agent by the host ID, which a new enrollment changes.

**Fix.** The alias also has a hash of the agent's socket path, which tells the agents of one machine apart and outlasts an enrollment. Both commands accept a device of the named port with that hash.

**Test.** `TestDevicesOfAnEarlierEnrollmentCanBeAttachedAndDetached`.

**The first fix was wrong.** It accepted the devices of any agent that held no abstract socket address. A model testing the change showed that a retried detach then released the device of a restarting neighbor, or of a running one of the previous release. That agent kept writing to the device, so its next tenant got those packets.

**Cost.** A refused attach or detach lists all devices once. A device is recognized only if an agent of this release has run with the old identity, and its namespace path leaves 17 bytes of the alias free.
