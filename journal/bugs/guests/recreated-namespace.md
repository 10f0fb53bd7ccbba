# `port attach` succeeded without creating an interface

**Found by** a model testing the packet path. A container's namespace was deleted and created again under its name. The repeated attach said `attached`, and the new namespace had no interface.

**Cause.** The agent compared only the namespace's path with that of the old attachment, whose device the kernel had not yet deleted.

**Fix.** The agent asks the kernel whether the namespace at the path holds the device's peer. If not, it replaces the attachment. It finds the guest's interface by its index, so a renamed one is still configured.

**Test.** `TestRecreatedNamespaceGetsAnInterface`.

**A twin.** The existing comparison of namespace IDs took two unassigned IDs for equal. A dying namespace and a new one both have none.

**Cost.** Three netlink calls for a repeated attach.
