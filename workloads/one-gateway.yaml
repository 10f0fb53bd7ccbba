# One gateway with its share of the full fleet's load among six: about 37,000 light packets/s, and every change.
# Use --scale 0.1 --change-rate 5000 --argument gateway=--workers=4.
extends: reference.yaml
name: one-gateway

cluster: {gateways: 1, controllers: 5}

traffic:
  - name: light
    pattern: random_pairs
    flows: 280000
    packets_per_second: 0.6
    packet_bytes: 200
    replies: true
    duration_seconds: {kind: exponential, mean: 20, min: 2, max: 300}
