# Four VMs scan their tenant's range, beside heavy flows. No destination of a scan deserves a direct rule.
extends: offload-reference.yaml
name: offload-scan

traffic:
  - {name: scan, pattern: scan, tenant: batch, group_size: 65000, flows: 4, packets_per_second: 5000, packet_bytes: 64, best_effort: true}
  - {name: heavy, pattern: random_pairs, flows: 100, packets_per_second: 80, packet_bytes: 1200, heavy: true,
     duration_seconds: {kind: lognormal, median: 30, sigma: 0.8, min: 2, max: 600}}
