# A re-enrolled host could neither attach nor detach its guests

**Found by** a model testing the packet path. `port attach` failed with `ALREADY_EXISTS`, and `port detach` with `NOT_FOUND`.

**Cause.** A device's alias names its agent by the host ID, which a new enrollment changes.

**Fix.** The alias also has a hash of the agent's socket path, which tells the agents of one machine apart and outlasts an enrollment. Both commands accept a device of the named port with that hash.

**Test.** `TestDevicesOfAnEarlierEnrollmentCanBeAttachedAndDetached`.

**The first fix was wrong.** It accepted the devices of any agent that held no abstract socket address. A model testing the change showed that a retried detach then released the device of a restarting neighbor, or of a running one of the previous release. That agent kept writing to the device, so its next tenant got those packets.

**Devices without the hash** (those of a2b6ac0, or with a very long namespace path) were refused at first. The agent now accepts one to which no packet socket was bound at its own start,
and none is now, unless it has had a device of that port itself (`TestUnmarkedDevicesAreTakenOnlyFromAnAgentThatHasGone`). A short alias drops this hash last.

**Cost.** A refused attach or detach lists all devices once. A command sent to the wrong agent of a machine can take the device of an a2b6ac0 agent that has been down since before the other's start.
