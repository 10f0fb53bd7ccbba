# Flatter traffic: rates are lognormal, and the top 1% of flows carry about 30% of the bytes.
# The pool runs close to its capacity unless medium flows are offloaded too.
extends: offload-reference.yaml
name: offload-flat

cluster: {gateway_capacity: 16000}

traffic:
  - {name: flat, pattern: random_pairs, flows: 5000, packet_bytes: 1000, best_effort: true,
     packets_per_second: {kind: lognormal, median: 1.5, sigma: 1.85, min: 0.1, max: 2000},
     duration_seconds: {kind: exponential, mean: 30, min: 2, max: 300}}
