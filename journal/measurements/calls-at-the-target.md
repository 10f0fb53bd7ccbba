# Every call on a large tenant and in a large cluster

One controller with 500,000 hosts, and a tenant of 1,000,000 ports on 432,000 of them. The first runs also had 1,000,000 tenants and 19,000,000 further ports. The commands shared 4 cores of a busy Xeon VM with
all servers, and ran once each. Meanwhile 90 other tenants, in every shard, wrote 20 times a second. Without any command, their slowest write took 12 to 55 ms.

| Command | Before, s | Now, s | Slowest other write, ms | Cause |
|---|---:|---:|---:|---|
| `tenant export` | 74 on a faster machine | 12 to 14 | 72 | The YAML library took 35 µs per port; fingerprints on one core; the share of reads |
| `port list` | 17 on that machine; 21 here | 7.6 | 53 | The share of reads; a map for each port; formatting on one core |
| `port list -o json` | 23 | 8.1 to 8.9 | 67 | The same |
| `audit list` of that tenant | 49 | 11 | 61 | The share of reads |
| `audit export` | 84 for 1,200,000 changes | 39 for 2,200,000 | 145 | The same |
| `tenant list`, 1,000,000 | Not run | 9.1 | 58 | A page of 5,000 described 5,000 tenants of each shard under its lock |
| `host list` | | 3.3 | 29 | |
| `tenant delete --force` | 0.09, then other writes took 221 ms | 0.04 | 62 | Each removal of settled departures built a table of all 432,000, in the applier |
| `status`; `key status` | | 0.11; 0.51 | 9 | Both scanned every host under shard 0's lock, and now scan a capture |
| `wait --timeout 1ms`, with every host absent | | 0.78 | 8 | |
| `cluster backup`, 1,200,000 ports | | 2.1 | 126 | Its file is on the log's disk here, as is the export's output |

Each of these took at most 0.13 s, and delayed no write by more than 43 ms: `tenant get`, `quota get`, `subnet list` and `update`, `rule list` and `create`, `port list --host`, `host get`, `cordon`, `fence` and `delete`,
a page of `audit list`, `flow list`, `drop list`, `usage list`, `latency list`, `certificate status`, `token list`, `trace`, and `apply` of a file without ports.

## Decisions

- **The share of reads** was the whole 17 s: a list of 1,000,000 ports is charged 5 s, and a tenant gets 0.25 s per second. The charge is near the real cost, 3 µs per port here. So the share of such lists grows with the
  tenant's size above the default quota, up to one core. A larger burst for every tenant would have let any of them take two cores for seconds.
- **The export's encoder** writes the usual scalars itself, and passes any record with another to the library. A property test requires the same bytes from both. Encoding blocks in parallel with the library would
  have divided the 35 CPU seconds, but not removed them.
- **Defaults.** `--max-replica-mib` is 6,144: the target needs about 3,500, computed from the replica's sizes, and wide rules are refused from 75%. The highest port quota is 2,000,000, so that a tenant of 1,000,000 can still boot before it deletes.
  30 shards give each of 15 controllers 10, and a page of 5,000 takes 15 ms, so both stay.

## What remains

- `apply` of an export of 950,000 ports (134 MB) with one edit took 49 s and 4.9 GB on shared cores. The YAML library builds the whole tree, at 25 to 30 µs per port, and half as much again for JSON on one line. Parsing blocks of
  ports in parallel would need a second parser to find their ends.
- An export takes 2.2 GB in the command, and a list 1.3 GB, because both hold all pages.
- Only 100 hosts had an agent, so `status`, `key status`, `flow list` and `drop list` got small answers from one frontend.
