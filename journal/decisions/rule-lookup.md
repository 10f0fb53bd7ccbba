# Firewall rule lookup

A gateway evaluates the source's egress rules and the destination's ingress rules for every packet. A tenant can
have 1,000 rules, hundreds of port changes a second, and any number of flows.

Two designs were rejected without building them:

- A verdict cache per flow is per-flow state on the gateway. A scan defeats it, and each change to the tenant invalidates it.
- An exact bit-vector classifier, sorted by priority, must be rebuilt at each rule change, at a cost that grows with the rule count.

## Scan against the first index

The index is a bit matrix with a column per rule and a row per bucket: direction, protocol, each hexadecimal
digit of the port, target tag, remote tag, and a hash of each remote prefix. A lookup intersects its rows, and `policy` checks the
remaining candidates exactly. The index can therefore only give too many candidates, and holds no semantics. A rule change flips
the bits of one or two columns, and a port change does not touch it.

Nanoseconds for `Resolve` and `Permits` on random flows among 1,000 ports, on one core of a loaded AMD EPYC machine, as the median
of three alternating runs (`go test ./internal/model/policy -run xxx -bench 'Resolve/^packet'`, with `maxUnindexedRuleCount` set to each
extreme). The figures include drawing three random numbers.

| Rules | 1 | 8 | 16 | 32 | 48 | 64 | 200 | 1,000 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Scan | 170 | 270 | 378 | 585 | 784 | 991 | 2,806 | 14,808 |
| Index | 266 | 298 | 317 | 359 | 361 | 360 | 429 | 731 |

The two cross near 12 rules, much lower than the first guess of 48. But an index takes at least 3.6 kB, which for all 60,000
tenants would be over 200 MB, and its rows are more cache lines than a short scan when the tenant is cold. The threshold is 32.

The scan was later made free of branches, with a 16-bit summary of each rule's ports. That took 8 rules from 251 to 191 ns and 32 rules from 463 to 328.
A threshold of 64 then saved 19 MB in a full gateway and about 40 ns on cold tenants, but took a warm tenant of 64 rules from 248 to 531 ns, so it stays 32.

The worst case for the index is many rules that all match one packet: each is then compared by priority.

## Routes

The routing table is a sorted array without pointers, searched by predecessor. Subnets are entries of it, and a route inside a subnet is
refused, so one longest-prefix match serves both. An address that a port owns never reaches it. With 1,000 rules and 1,000 routes a routed
packet takes 908 ns (one run).

## Direct rules

`Path.Permissions` computes all permitted services of both directions. It takes 1.5 µs at 8 rules, and 141 µs at 1,000 rules when
many of them have a prefix that covers the pair (one run). It is on the frontend's path, once per offloaded flow and relevant change.

The offload unit of a routed flow cannot simply be the matched route's prefix: a subnet, a longer route or a rule's remote prefix
inside it would change the result for some addresses. `Path.Scope` narrows the prefix until none does, and the property test checks that
other addresses in the scope get the same result from the naive evaluator.

## An exact index

The first index hashed prefixes into 256 buckets. A block list of 2,000 rules with 64 addresses each filled every bucket, so a packet made about
28,000 comparisons. Many rules that all match were as slow, and `Path.Permissions` was quadratic in port ranges. Package `ruleset` and
`policy.Compiler` replace both.

| Option | Outcome |
|---|---|
| Sorted elementary intervals, each with a bitmap | Not built: one rule with a short prefix changes up to 256,000 bitmaps. |
| Immutable blocks of 64 rules in priority order | Not built: a lookup searches every block, and a change sorts 4,096 prefixes. |
| Exact keys in a hash table, one probe per length in use | Kept. Prefixes, port ranges and tags are all prefixes of 32-bit words. |
| Columns in priority order | Not built: an insertion moves columns. The ranks are stored transposed instead, and 17 passes find the lowest. |

A key's length is even, which halves the probes for at most twice the keys. A step of 4 would need about 200 MB for the worst tenant (an estimate).
The worst tenant that we could construct, `rulesettest.Sparse`, takes 57 MB; the block list takes 5.

Thousands of packets per CPU second on loopback, median of three runs on a busy 32-core Intel Xeon guest
(`fathom-bench datapath --ports 100000 --tables throughput`). The share of the bare forwarder, which runs in alternation, is the steadier figure.

| Rules | 10 | 2,000 | Cost of 2,000 against 10 |
|---|---:|---:|---:|
| `blocklist` | 188 (72% of bare) | 194 (70%) | 1.0; 1.1 in an earlier set |
| `nested` | 107 (41%) | 69 (25%) | 1.55; 1.49 in an earlier set |

`nested` is built to hit a large set with every probe: 32 tags, 9 range sizes and 17 prefix lengths on each side. It costs 2.7 times a packet of the
10-rule block list, so the goal of 1.5 is missed for it. A third of its lookup is map probes and a fifth is adding bitmaps, which grows by a word
per 64 rules. The lookup alone takes 10 µs, and 16 µs with 65 IPv6 lengths. Gateways therefore also [share CPU time](gateway-fair-queueing.md).

Tables of up to 64 short rules are now scanned. At the old threshold of 32, the new index made a full gateway 46 MB larger than before.

### Changes

`go test ./internal/model/policy -run xxx -bench Shapes`, one run on the same machine. One rule change takes 0.04 to 0.56 ms at 2,000 rules, by
shape, and up to 0.8 ms at 5,000. A write of 1,000 rules with full lists held the lock for:

| Design | Pause, ms |
|---|---:|
| Indexing at once (the sum of today's steps) | 50 to 650 |
| New rules are scanned and removed ones masked, until steps of 2,048 keys have updated the index | 22 to 67 |
| Also decoding before the lock, and terms per rule instead of one array that is compacted | 1.2 to 1.8 |

### Permission sets

The bitmaps of a path's matching rules are the key of a cache, so flows that match the same rules share one computation, and results with equal content are
one object. A miss paints the rules in order onto a bitmap of all ports, which needs no sort of ranges: 20 µs for a few rules, and 1.8 ms for 2,000 rules with
64 overlapping ranges each. Classes of flows that follow each change incrementally were not built, because the frontend would have to keep every change until its
last flow had seen it.
