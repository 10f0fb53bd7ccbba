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
| Working port | 123 (131) / 177 (198) | 4.1 (4.3) / 7.3 (8.0) | 111 (118) / 142 (162) | 4.1 (4.1) / 7.8 (13.9) |
| Rule change, enforced | not observed | 1.9 (2.2) / 5.9 (6.4) | not observed | 1.7 (1.8) / 5.5 (5.8) |
| Rule change, reported | 43 (51) / 57 (73) | 9.7 (11) / 28 (28) | 46 (60) / 59 (71) | 18 (18) / 36 (38) |
| Changes/s | 600 (600; best 800) | 30,000, in invalid runs | 300 (300) | 10,000 (10,000) |
| Memory per host, MB | 68 (68) | 42 (43) | 59 (59) | 42 (42) |
| Memory of central processes, MB | 71 (72) | 317 (320) | 81 (83) | 329 (331) |

Fathom's rate runs share their cores with the load generator. At 10 hosts only 30,000/s was run: every p99 was under 160 ms with no violation, but all three
runs are invalid because 1.1 to 2.1% of probes were sent late (the limit is 1%). At 50 hosts and 25,000/s every p99 was under 540 ms, but the generator was late in two of three runs.
The 10-host runs are of commit e851ec8, and the 50-host runs of 87e5712.

Reporting is only about 2x faster at p99, against a goal of 5x, because frontends coalesce version messages.
OVN's 50 hosts compete for 16 cores, so these are not its limits on real hosts; neither are Fathom's.
