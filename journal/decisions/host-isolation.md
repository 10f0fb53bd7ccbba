# Keeping a guest's frames from the host's stack

## Problem

The agent reads a guest's frames with a packet socket, which only copies them. A tc filter in an `ingress` qdisc dropped the originals.
A monitoring tool that needs `clsact` cannot add it beside that qdisc, so it deletes the qdisc. A tester did that, and a socket of the host
received 5 of the guest's 5 broadcasts. Neither a restart nor `port attach` repaired it. An earlier filter that accepts a frame has the same effect.

## Options

Only the last two were built. The others were rejected by reading the kernel's receive path.

| Option | Assessment |
|---|---|
| `disable_ipv6`, `rp_filter` and routing rules | IPv4 broadcasts from 0.0.0.0 pass all of them. |
| A bridge or a macvlan device that consumes the frames | Both pass some multicast frames on to the stack. |
| A private namespace for the host's end | A hypervisor could no longer open its TAP device, and the previous release would not find the devices. |
| XDP | It runs before packet sockets, and loses segmentation offload. |
| An nftables ingress chain | `nft flush ruleset` removes it, and every reload of a host firewall does that. On recent kernels it also outlives the device, and applies to the next one of that name. |
| A tcx program behind a BPF link | It ends with the process, so the host is exposed while the agent restarts. |
| A `clsact` filter that the agent checks each second | It leaves up to a second of exposure, and more while the agent is down. |
| **A tcx program without a link** | It runs before every tc filter, needs no qdisc, and lasts as long as the device. |

## Decision

The agent attaches the tcx program. That needs Linux 6.6 and `CAP_SYS_ADMIN`, and Debian 12 has Linux 6.1, so the checked `clsact` filter remains for
other hosts. The same check restores the program if another tool detaches it or attaches one ahead of it. Loading and attaching the program took 0.4 ms,
and adding the qdisc and the filter 2 ms, in five runs each.

A device with the filter gets the program first and then loses the qdisc, so no frame passes during an upgrade. The previous release ignores the
program, which keeps protecting the host after a rollback. It does not detach the program from an adopted TAP device that it releases. No hook can
avoid that: the release consists of setting the link down and deleting the qdisc, which is what other tools do too.

Using the filter on adopted devices until `cluster finalize` would avoid it. That was rejected: those devices would leak whenever a tool deletes the qdisc, and neither
frontends nor agents know the cluster's feature version. The leftover program only drops frames, and an attach and a detach by a current agent remove it.

Without the agent's qdisc, the CNI `bandwidth` plugin could add its own, whose egress limit never sees a frame. `fathom-cni` therefore adds an empty `clsact` qdisc, so that
the plugin fails as it did before. The agent does not, because other tools must be able to add theirs.
