# 2,200 heavy flows to one VM: more than the direct rules that one port or host may have.
extends: offload-reference.yaml
name: offload-incast

fleet: {ports: 15000}
tenants:
  named:
    - {name: batch, ports: 9000}

traffic:
  - {name: incast, pattern: incast, tenant: batch, group_size: 2200, flows: 2200, packet_bytes: 1200, heavy: true, start: 5s,
     packets_per_second: {kind: pareto, alpha: 2, min: 18, max: 400}}
