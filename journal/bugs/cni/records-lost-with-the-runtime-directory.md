# CNI lost track of renamed ports

An independent tester renamed the ports of two containers, and restarted the agent under its unit. `GC` then deleted the port of a running container, and `DEL` left the other one.
Only a record file identifies a renamed port, and systemd removed its directory, `/run/fathom`, whenever the agent stopped. A reboot did the same.

Records of the default socket are now in `/var/lib/fathom/cni`, and those of release 5 are still read. The unit preserves the runtime directory, which also has the lock file.

A tester also read that `ADD` leaked a renamed port whose interface was lost: it created a second port and overwrote the record. It now finds the container's port as `DEL` does, and replaces it, also in the dry run that probes a full subnet.

The tests are `TestAgentsRuntimeDirectoryOutlivesTheAgent`, `TestRecordsOfTheDefaultSocketOutliveAReboot` and `TestDeletion/ADDReplacesARenamedPortWithoutAnInterface`. A first `ADD` makes no further call.
