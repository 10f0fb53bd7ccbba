# Flows to many destinations behind one next-hop port. A source's flows share one direct rule for the route.
extends: offload-reference.yaml
name: offload-appliance

fleet: {ports: 6200}
tenants:
  named:
    - {name: batch, ports: 200}

traffic:
  - {name: routed, pattern: routed, tenant: batch, flows: 4000, packets_per_second: 5, packet_bytes: 1000,
     duration_seconds: {kind: exponential, mean: 5, min: 1, max: 60}}
