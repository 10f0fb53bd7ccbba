# Without tcx, deleting one qdisc exposed the host

**Found** by the developers, who had documented it as a limit. On Linux before 6.6, as in Debian 12, or without `CAP_SYS_ADMIN`, a tool that deleted the device's `clsact` qdisc let
the guest's frames into the host's stack for up to a second, or for as long as the agent was down.

**Cause.** One tc filter was the only hook, and other tools routinely replace that qdisc.

**Fix.** Such a host also gets an nftables ingress chain per device. A firewall reload removes the chain but not the filter, and tc commands do the opposite. The check of each second restores either.
The chain's rule matches the device's index, so a chain that outlives its device drops nothing of the next one with that name.

An independent tester then found that such chains accumulated when a hypervisor deleted its TAP device, until attach 1,025 failed. Adding a chain now deletes those without a device.

**Tests.** `TestNoSingleChangeExposesAHostWithoutTCX`, with seven tc commands and two nft commands; `TestChainsOfDeletedDevicesDoNotAccumulate`.

**Cost.** Only hosts without tcx pay: 2 to 5 ms per attach, 15 to 33 ms per detach, and 0.4 ms per device and check, in three runs on a busy machine. They need `CONFIG_NF_TABLES_NETDEV`.
Release 5 does not know the chain, so a rollback has a step that deletes it.
