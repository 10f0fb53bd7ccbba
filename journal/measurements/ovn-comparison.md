# Comparison with OVN

OVN programs every host that has a port of a network; Fathom programs one host and the gateways. Both ran on the same 16 cores of a 32-core AMD EPYC
guest, in three alternating runs each, while the other 16 ran packet benchmarks. OVN was 23.03.1 with Open vSwitch 3.1.0, from Debian 12.

## Method

There are 500 ports on 10 or 50 hosts. One network has half of them and ten have 25 each, all in 10.0.0.0/16, with 10 rules each.

| | OVN | Fathom |
|---|---|---|
| Driver | A script on the OVSDB and `ovn-nbctl` sockets, which is not in this repository | `fathom-bench run workloads/ovn-N.yaml`, and `ovn-N-rate.yaml --change-rate R` |
| Control plane | Standalone databases on Unix sockets, with no replication, fsync or TLS; 4 northd threads; `ovn-monitor-all` | 3 controllers with Raft and fsync, 2 frontends, 2 gateways; TLS; each run is checked |
| Host | `ovsdb-server`, `ovs-vswitchd` with dummy ports, `ovn-controller` | One `fathom simhost` process with one production agent, which syncs its state to disk |
| Rules | One port group per switch with 10 ACLs, one of them on the group's address set | 10 rules, on average one with tags |
| Traffic | None | Probes, about 11,000 packets/s |
| Working port | Bind the interface and add the port with `--wait=hv`. That is a lower bound, because a host can acknowledge before it has the binding. | The first reply to a probe from another host, sent every 2 ms |
| Rule change | Add or delete an ACL with `--wait=hv`: every host has installed it and said so | *Enforced*: the last delivery of a denied probe, which can be 2 ms early. *Reported*: a host has reported the version, over all pairs of change and host, not the slowest host. |
| Latency samples | 40, one at a time, so p99 is the maximum | 100, open loop, among 30 changes/s |
| Rate | Port additions and deletions, one per transaction, for 10 s: the highest step with p99 to `hv_cfg` under 2 s | The same changes: the highest step that is valid and keeps every promise. 40,000 ports, so that a port lives 2 s, as in OVN's steps. |
| Memory | Resident size of the three processes, with shared pages counted in each | Peak resident size of the process, with its simulated VMs |

## Results

Median, and in parentheses the worst, of three runs. Times are p50 / p99 in milliseconds.

| | OVN, 10 hosts | Fathom, 10 hosts | OVN, 50 hosts | Fathom, 50 hosts |
|---|---|---|---|---|
| Working port | 123 (131) / 177 (198) | 4.0 (4.1) / 7.3 (8.0) | 111 (118) / 142 (162) | 4.1 (4.1) / 7.8 (13.9) |
| Rule change, enforced | not observed | 1.8 (1.9) / 5.5 (6.4) | not observed | 1.7 (1.8) / 5.5 (5.8) |
| Rule change, reported | 43 (51) / 57 (73) | 6.6 (6.6) / 11.6 (12.5) | 46 (60) / 59 (71) | 18 (18) / 36 (38) |
| Changes/s | 600 (600; best 800) | 20,000 (20,000) | 300 (300) | 10,000 (10,000) |
| Memory per host, MB | 68 (68) | 42 (42) | 59 (59) | 42 (42) |
| Memory of central processes, MB | 71 (72) | 321 (322) | 81 (83) | 329 (331) |

Fathom's 10-host column was measured later, on 16 cores of an otherwise idle machine of the same type, and not in alternation with OVN. No higher rate was run there.
Its rate runs share their cores with the load generator: on a shared machine, all six runs of 20,000/s at 10 hosts and all three at 50 were invalid
because the generator was late, and in three of them some changes were refused. The 50-host column predates the shorter version interval of small clusters.
The 10-host runs are of commit da8d9ee, and the 50-host runs of 87e5712.
OVN's 50 hosts compete for 16 cores, so these are not its limits on real hosts; neither are Fathom's.

## The report's delay

Reporting took 28 ms at p99 on 10 hosts, only 2x faster than OVN against a goal of 5x. A frontend coalesced version messages for 1 ms per session, but at least
20 ms, to save a few hundred messages a second. It now uses 0.25 ms per session and at least 2 ms. That change alone gave 14 ms instead of 30 in one pair of runs on
6 shared cores; in two pairs on an overloaded machine p50 fell and p99 rose. The table's 11.6 ms is 4.9x. The write takes 4 ms of it; the gateways' acknowledgement
and the host's fsync follow. The cost is up to 4,000 version messages a second, instead of 1,000, from a frontend with fewer than 640 hosts.

At 50 hosts, three runs on a shared machine gave 13 (14) / 36 (36) ms, while the write alone took 15 ms at p99. They show no gain at p99.

## The rate

The agents limit it, because they share the 16 cores. At 50 hosts and 20,000/s they use 6.3 to 7.6 cores and the controllers 2.3 to 2.7.
Each of the 50 processes syncs its own store up to 200 times a second, and two of an agent's steps took time in proportion to all of its 800 or 4,000 ports:

| Step | Share of an agent's profile at 10 hosts | Now |
|---|---:|---|
| Rebuilding a map of all ports after each update, to find the changed ones | 41% | It compares two lists of pointers, and indexes only those that differ. |
| Encoding all ports for each save, during which the host forwards nothing | 26% | Unchanged. One record per port would fix it, with a new stored format. |

The first change alone took late probes from 9.5% (8.7-12.1) to 1.3% (under 1 to 1.9), and a boot's p99 from 242 (195-416) to 94 (88-108) ms, in three alternating runs
of 10,000/s on 6 shared cores. On the idle machine at 20,000/s, the commit before this work was invalid in all three runs (1.4 to 1.9% late), with a boot's p99 of
59 (46-64) ms. Commit da8d9ee was valid in all three, with 31 (27-35) ms.
