# Packet format and authentication

The underlay is not trusted, and isolation must hold with stale state. So each packet carries IDs that are never reused, and a tag.
A gateway verifies and seals every packet, within a budget of a few hundred nanoseconds. docs/packet-format.md has the bytes.

## Format

| Choice | Reason |
|---|---|
| 64-bit tenant and port IDs in one fixed option, not a VNI | A 24-bit VNI must be reused, and a stale host could then reach a new tenant. Fixed offsets also let a socket filter read the tenant. |
| IP payload, not Ethernet | Hosts answer ARP and neighbour discovery, so the 14 bytes would carry nothing. |
| The firewall's protocol and port in the header | Later fragments and ICMP errors get their verdict with no state on the gateway. |

The price is a 112-byte header: the tenant MTU is 1,340, where plain Geneve over IPv4 gives 1,450.

## Tag

| Option | Result |
|---|---|
| Header only | Not built: a captured header could carry any payload. |
| A key per host | Not built. Hosts are trusted, direct paths would need key distribution, and 200,000 expanded keys add cache misses to each packet. |
| AES-GMAC over the datagram, one cluster key | The first version, and still used up to 512 bytes. Verifying and sealing a 176-byte datagram is 65% of the 254 ns that a packet of a heavy flow takes without the kernel (profile of `BenchmarkForwarder/few-small-32`). |
| GMAC of the first 128 bytes XOR a keyed hash of the rest | Used for longer datagrams. A gateway changes only the head, so it hashes the tail once. Full-size heavy flows: 725,000 (705-743) packets per CPU second, against 556,000 (525-653) when the tail is hashed twice. |

The last row is from the runs in [gateway-packet-path.md](gateway-packet-path.md). The construction is a Wegman-Carter MAC, as `geneve.Codec`
argues, but it is not a standard one and has had no outside cryptographic review.

Nonces from a host ID and a counter would repeat after a disk rollback, which breaks GMAC. Each sender instead counts from a random 96-bit value.
A replay window would be per-sender state on each gateway, so there is none.

## Checks

`FuzzOpen`, `FuzzParse` and `FuzzReceive` cover the Geneve parser, the IP parser and the gateway's whole receive path. One test flips every bit of a
datagram, and one has tshark decode it. The known differences from RFC 8926 are in docs/packet-format.md; that list was made without the RFC's full text at hand.
