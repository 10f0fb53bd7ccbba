# Gateways forwarded for a fenced host

**Found** by a model reviewing the documents: operations.md had said that a fence stops the VMs' traffic, and the sentence was weakened instead of the product being
changed. On processes, a fenced host without a frontend lost no packet from, to or between its VMs.

**Cause.** Frontends withdrew other hosts' direct rules with it, and it stopped using its own. All those packets went to the gateways, which ignored the fence for as long
as the ports were bound to the host. The host also still accepted direct packets from a peer without a frontend.

**Fix.** A gateway drops packets from a fenced host's ports as `source_binding`, and packets to them as `destination_unbound`. A host that a gateway has told of its fence
returns direct packets to a gateway. No packet passed once `host fence` had returned.

**Tests.** `TestGatewayForwardsNothingFromOrToAFencedHost`, `TestHostThatAGatewayReportsAsFencedDeliversNoDirectPacket`.

A model testing the fix cut one of the host's gateways from the feed, and 6 of 16 flows between deleted ports passed through it. The host now sends and returns every packet
to the gateway that reported the fence. Without direct rules it asks [every 2 s](fence-query-outlasts-wait.md) while it receives packets, and packets that it only
sends pass until the receiver has the version that deletes their port (`TestFencedHostUsesOnlyTheGatewayThatKnowsItsFence`).

**Limits.** A host that [reaches no server](in-force-ignores-fenced-host.md) keeps its direct flows among its own VMs and with hosts that have no frontend. A compromised one
can name another host's port until the key is rotated.

**Cost.** While any host is fenced, one lookup in a small map for each decision. Not measured.
Without a current frontend, a host that receives packets sends three more datagrams in 2 s.
