# Which station of a guest has an address

## Problem

A VM may use any MAC, and a different one for each address. The agent sent an address's packets to the MAC of its latest frame, and leased the port's
addresses to every DHCP client. A tester started a macvlan container whose image runs a DHCP client. It got its VM's address, and the VM lost all 5 of 5 round trips.
A VM that returns with a new MAC sends exactly the same messages, and must be served.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Serve only the port's MAC | It withdraws a documented feature. |
| Keep leases by MAC or client identifier | A VM with a new MAC waits for a lease of 24 hours, and a static address has no lease. |
| Refuse while the owner has sent a frame recently | An idle VM loses its address, and a quickly restarted one waits. |
| Lease the port's second address to the second client | The VM may be about to configure it, since DHCP has only ever leased the first. |
| Probe with the offer, and decide at the request | The two are a millisecond apart, and a client with a saved lease sends no discovery. |
| **Probe the owner, and answer after 300 ms** | Only a change of MAC waits. It needs no state that a restart would lose. |

## Decision

The first station that uses an address owns it for as long as it answers unicast ARP requests or neighbor solicitations. The rule covers DHCP, DHCPv6 and ordinary frames.
An ordinary frame from another MAC gets the packets at once, and the owner's answer takes them back, so a move still loses nothing. After such a conflict the owner keeps them during
probes too. A gratuitous ARP or an unsolicited advertisement with the Override flag moves the address without a probe, because failover software relies on that.

Two stations with one MAC, such as ipvlan containers, cannot be told apart. The client identifier does not help: boot firmware and the system that it loads use different ones.

## Answers that compete with the guest's own stations

The agent resolved every foreign address, also those of a private network between two containers of the guest. For IPv6 the Override flag made its answer win; a proxy must clear it.
ARP has no such flag, and in both families a query before the neighbor's start cached the router's MAC for good. The agent now ignores a query if neither its sender nor its target is
in a subnet of the port, unless the port forwards.

The first version of that rule broke `TestDHCPClientsGetDNSSettingsAndLoseRemovedAddresses`: a guest whose port had left its subnet could not resolve its former router, and so never got
the refusal of its renewal. A list of former subnets would not survive a restart, so the first address of any IPv4 subnet of the sender is still resolved.

## When a probe proves nothing

[A later check](../measurements/check-of-guests-and-sessions.md) found two wrong assumptions.

**A client that has just got its lease answers no probe.** dhcpcd checks the address for up to 7 s before it configures it, so a second client got it too. A fixed reservation of that length would
delay every VM that returns quickly with a new MAC. The reservation therefore lasts 1.5 s, each of the client's own conflict checks extends it, and its first frame from the address ends it.
Other requests are deferred meanwhile, not refused, because a client may wait several seconds before it repeats one.

**An ARP reply does not identify the interface.** Linux replies on every interface of a network stack. After a restart, the parent of a macvlan interface replied first and became the owner.
An owner that is known only from ARP replies now yields to a station that sends anything else from the address, and to a DHCP client that has replied too.
The cost is that a container with a static copy of the address can take it from a VM that has sent nothing else since the agent started.
