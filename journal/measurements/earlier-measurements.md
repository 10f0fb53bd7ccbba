# Measurements that were not repeated

These are of c72763b or the commits named, before group ticks, shared rounds and the single limit on writes. Times are p99 in ms, and the goals are those of that time.

## Beside a heavy tenant

`fathom-bench run workloads/NAME.yaml` on 8 cores of one machine, one valid run each; small tenants' figures. The goal is 1.5 times the first row, or 5 ms more.

| Workload | Boot | Revocation | Version | Round trip | Goal |
|---|---:|---:|---:|---:|---|
| `ordinary-tenants` | 11.2 | 11.1 | 15.2 | 3.2 | |
| `heavy-permissions` | 15.9 | 13.0 | 21.1 | 6.3 | Met |
| `heavy-block-list` | 16.5 | 11.7 | 19.5 | 6.9 | Met |
| `heavy-reads` | 19.1 | 15.5 | 28.7 | 7.9 | Missed |
| `heavy-deletion` | 41.3 | 21.1 | 123.1 | 19.4 | Missed |

When heavy tenants [overload](../decisions/admission-control.md) controllers of one core, no small tenant is refused, but their boots take 94 to 191 ms instead of
13 to 19 (`overload-heavy-tenants.yaml --duration 10s` on 32 cores; five valid runs of six, 8dd69ec).

## One machine fails

`fathom-bench run workloads/NAME.yaml --scale 0.02` on 8 shared cores, one valid run each. Cells are the worst 10 s, of only 100 to 300 samples.
[An independent check](independent-check.md) has more faults.

| Workload | Boot (goal 400) | Revocation (400) | Version (600) |
|---|---:|---:|---:|
| `faulty-controller` | 235 | 282 | 263 |
| `faulty-gateway` | 137 | 71 | 189 |
| `faulty-frontend` | 555 | 235 | 454 |

## Fan-out

`fanout-boots.yaml` and `fanout-rules.yaml` at 100 changes/s, one run each (4feb2a7). The tenant has 40,000 VMs on 30,000 hosts. Full fan-out is computed.

| Change | Most entries on a host | Hosts reprogrammed | Bytes | With full fan-out |
|---|---:|---:|---:|---|
| Boot | 4 | 1 | 59 | 40,000; 30,000; 1,770,000 |
| One of 900 rules, with 200 offloaded flows | 5 | 16 | 9,966 | 40,000; 30,000; 18,900,000 |

## Gateway packet path

`fathom-bench datapath bin/fathom` ([method](../../docs/benchmark.md#gateway-data-path)) on a busy Intel Xeon VM: packets per CPU second, as the range of three alternating runs (d024a91).
Open vSwitch 3.1.0 has one flow entry, no firewall and no authentication.

| Traffic | Compared with | Ratio | Goal |
|---|---|---|---:|
| 1,000,000 light flows, `--veth --xdp --ovs` | Open vSwitch with AF_XDP | 0.59 to 0.62 | 1.0 |
| Runs of 32 packets of 1,340 bytes, 200,000 ports | A bare forwarder | 0.38 to 0.40 | 0.4 |
| Runs of 32 packets of 64 bytes | A bare forwarder | 0.27 to 0.33 | |

With 2,000,000 ports a gateway starts in 0.7 to 1.3 s on 4 cores, and in 2.0 to 2.5 s on one.

## Real guests

Network namespaces on two agents of one machine, with veth as the underlay, as ratios to kernel VXLAN on the same cores.
[The journal](guest-throughput.md) has the method. Both machines were busy. Throughput between two machines has not been measured.

| | 8 Xeon cores | 16 EPYC cores | Goal |
|---|---:|---:|---:|
| One TCP stream | 0.48 | 0.34 | 0.5 |
| CPU per GB | 5.6 | 5.7 | 2.8 |
| Round trip | 2.3 | 2.1 | 2.0 |
| Connections/s, 16 concurrent | 0.26 | 0.20 | 0.5 |
| Eight pairs of guests, Gbit/s | 19 | 22 | |

## Terraform and CNI

`BenchmarkPorts` in `terraform/` and `BenchmarkCNI` in `test/e2e/guest`, one run each on a heavily loaded 32-core Xeon (f6a0dd2). Cells are seconds in all.

| Ports | `tofu apply` | `plan` | `destroy` | CNI ADD, 10 at once | DEL |
|---:|---:|---:|---:|---:|---:|
| 1 | 0.46 | 0.37 | 0.56 | 0.04 | 0.09 |
| 1,000 | 9.2 | 6.6 | 14.4 | 9.4 | 23.0 |
