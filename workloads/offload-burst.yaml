# Heavy flows that offer five times the pool's capacity start at one moment. gateway_overload_ms is
# the time until the pool is under capacity again.
extends: offload-reference.yaml
name: offload-burst
duration: 15s

cluster: {gateway_capacity: 40000, simhosts: 4}

traffic:
  - {name: light, pattern: random_pairs, flows: 5000, packets_per_second: 0.6, packet_bytes: 200, replies: true, best_effort: true}
  - {name: burst, pattern: random_pairs, tenant: batch, flows: 1000, packets_per_second: 200, packet_bytes: 1200,
     heavy: true, best_effort: true, start: 5s, end: 12s}

probes: {offloads: 0}
