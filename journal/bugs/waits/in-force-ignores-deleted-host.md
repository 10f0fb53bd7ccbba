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
rolling restart. The second compared the host's ID with the controller's start time, which relied on the clocks and missed a frontend that restarted while it
was cut from this controller.

Now each start of a frontend's link makes the controller read the registry's ID counter linearizably. A host counts as never connected only if its ID is later,
it has no claim, and every known frontend is linked or has stopped gracefully (`TestOnlyAHostEnrolledAfterTheLastLinkStartedCountsAsNeverConnected`). So a host
that had ports but never ran needs a fence after a restart of a frontend too.
