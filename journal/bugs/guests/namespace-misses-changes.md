# A namespace missed an address change

**Found by** a model testing the packet path. The update was in force, but a guest did not get it if it had set its interface down, had renamed it, or had been attached by the path of a process that then exited.

**Cause.** The agent found the interface by its original path and name, and never repeated a configuration that failed.

**Fix.** It finds the interface by its index. If the path no longer names the namespace, it searches the named namespaces and those of all processes. A failed configuration is repeated every second.

**Test.** `TestNamespaceIsConfiguredAfterItsPathNameAndStateChange`.

**Rejected.** An open descriptor of the namespace would keep a deleted one alive.

**Cost.** One search per minute, after a backoff (`TestSearchesForAnAbsentNamespaceBackOff`), for a namespace that only a descriptor or another mount holds. The agent cannot configure that one.
