# 1,400 heavy flows to one VM: more than the direct rules that one port or host may have.
extends: offload-reference.yaml
name: offload-incast

traffic:
  - {name: incast, pattern: incast, tenant: batch, group_size: 1400, flows: 1400, packet_bytes: 1200, heavy: true, start: 5s,
     packets_per_second: {kind: pareto, alpha: 2, min: 18, max: 400}}
