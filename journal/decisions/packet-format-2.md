# The second packet format

Status: built with `translate`, the NAT port and the fields of [load balancers](load-balancers.md). The fields for encryption are reserved, so this release drops a packet that has them.

## Problem

All 16 flags of format 1 are used, and a receiver drops any other option length or type. Three features need more: address translation, balancing
and, later, encryption. Each new format costs a fleet-wide upgrade, so there should be one. It must keep the overhead at 112 bytes, or every guest's MTU changes.

What is free in format 1, by reading `internal/network/geneve/header.go`:

| Bytes | Why | What a format 1 receiver does with another value |
|---|---|---|
| 7 | Reserved | **Ignores it, and a gateway clears it** |
| 6, high half | The subpath is below 16 | **Ignores it** |
| 12 to 14 | Key IDs wrap at 255 | Drops: unknown key |
| 40 to 43 | Generations have 32 bits | Drops: no such source binding |
| 48 to 55 and 60 to 63, from a source host | The gateway writes the destination | Overwrites them |

## Options

| Option | Result |
|---|---|
| A second Geneve option | 8 more bytes at least. The MTU changes, or services get a smaller one. The kernel filters and the gateway's in-place rewrite depend on fixed offsets. |
| Byte 7 under format 1, as first proposed | An agent of the previous release that returns after finalization ignores the byte. It would deliver a packet untranslated, or accept one that it should pass to the next backend. Such agents are served, so finalization does not exclude them. |
| Format 2 for every packet after finalization | That agent would lose all traffic, also in tenants that use no service. |
| **Format 2 only for packets that use one of its fields** | Chosen. The option type is critical, so an old receiver drops exactly what it would misread. Other packets stay byte for byte as they are. |

No sender needs to know the feature version. A field of format 2 comes from a resource of feature version 5, and none exists before finalization.
`encode` derives the type from the fields, so no caller can forget it.

## Layout

The option type at offset 10 is `0x82`. Everything not listed is as in format 1.

| Offset | Bits | Field |
|---|---|---|
| 6 | 7 to 5 | Key kind. 0 is the cluster key, with today's tag. Others are reserved for encryption. |
| 6 | 4 | Direction of a key between two hosts; reserved |
| 7 | 7 | `translate`: the destination host rewrites the destination from its own slice |
| 7 | 6 | `balanced`: the inner destination is a balancer's address |
| 7 | 5, 4 | Reserved |
| 7 | 3 to 0 | Attempt: 0 for a pinned backend, 1 to 14 for a rank, 15 for the final delivery |
| 12 to 14, 40 to 43 | 56 | The counter of the host ID that selects the key; 0 with key kind 0 |
| 15 | 8 | Key ID |
| 48 | 64 | Toward a gateway: the pinned backend's port ID, or 0 |
| 62 | 16 | From a source host: the proposed NAT port, or 0 |

A receiver drops a format 2 packet with a reserved bit or an unknown key kind. That is what lets encryption arrive without a third format.
With a key kind other than 0 the tag follows the payload, because an AEAD writes it there, and the option is four words shorter. The header and the
inner packet's first 8 bytes stay clear, for the flood filter.

A separate `final` flag is not needed: a balancer with few backends goes from its last rank to attempt 15.

## Holes in the first proposal

The pin and the NAT port share their bytes with the destination binding, which a gateway overwrites. Three cases follow.

1. **A returned packet would lose its pin.** A host that lacks the binding zeroes the destination. After a backend's move, the packet would then walk
   the ranks and might miss its backend. With `balanced`, a return for a version or a binding keeps the port ID, zeroes only a generation that the host
   lacks, and sets the attempt to 0. A refusal zeroes the port ID, keeps the version, and increments the attempt.
2. **A returned packet has lost its NAT port.** That happens if a route sent it to a port, and is deleted before the second decision, so that it now
   resolves to the outside. The gateway must not read the generation as a proposal: a proposal is valid only without `returned`. It sends the packet back to the
   source port's host, which has the port in its connection entry. That host clears `returned` and sends it again, as one more hop.
3. **Fourteen attempts exceed the limit of 16 hops,** at two hops each. A refusal and its next attempt therefore add no hop. Forwarding still ends, because
   each transmission raises the pair (hop count, attempt), and only a step that adds a hop lowers the attempt.

The gateway restarts at the first rank, with one more hop, if the balancer's backends changed after the refused packet's version.

## The key

One GMAC key is shared by the fleet and rotated by hand. Its nonces count up from a random 96-bit value per codec. The probability that two ranges overlap is below
S·N/2^96 for S codecs and N packets, which is 2^-31 for a million process starts and 35 trillion packets. 200,000 hosts at 10,000 packets/s send that many in five hours, and
NIST SP 800-38D's general limit for random nonces is lower still. Keys per sender fix this, and the key kind and host ID above select them. Until then the bound depends on `key rotate`.

## Tests

- A golden format 1 datagram is unchanged, and the previous release's decoder refuses every format 2 datagram.
- The fuzz target covers both types, and reserved bits are dropped.
- The second hole has tests in the cores of the gateway and the agent. The first and third need load balancers.
