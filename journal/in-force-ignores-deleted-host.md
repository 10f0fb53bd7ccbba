# A wait ignored a running host that had been deleted

**Found** by a model testing the core. A host was cut from the frontends. Its port was deleted, and then the host. A wait said `in_force` while the host ran the
port.

**Cause.** Waits do not count a deleted host, and the deletion required only that the controllers knew no port on it.

**Fix.** The deletion's barrier also returns the host's last departure in each shard. The deletion waits 2 s for the host to confirm them, and the current
epoch, and is otherwise refused until the host is fenced. The fence is then the only step that takes a host's stop on trust.

Keeping a deleted host pending was rejected, because nothing could end that.

**Test.** `TestHostThatMayStillRunAPortIsDeletedOnlyAfterItsFence`.

**Cost.** A host that died with ports needs `host fence` before `host delete`.

**A host that never connected** needs no fence. The first fix took every host without a claim for one, and a model testing it deleted a running host after a
rolling restart. Now the host's ID must also be later than the controller's start. That relies on the clocks, and on the controller having heard the frontends.
`TestRestartedControllerWithSlowClockAssumesThatAHostHasConnected` is expected to fail.
