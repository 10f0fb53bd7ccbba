# Firewall rule lookup

A gateway evaluates the source's egress rules and the destination's ingress rules for every packet. A tenant can
have 1,000 rules, hundreds of port changes a second, and any number of flows.

Two designs were rejected without building them:

- A verdict cache per flow is per-flow state on the gateway. A scan defeats it, and each change to the tenant invalidates it.
- An exact bit-vector classifier, sorted by priority, must be rebuilt at each rule change, at a cost that grows with the rule count.

## Scan against index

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
