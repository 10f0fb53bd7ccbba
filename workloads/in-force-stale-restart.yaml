# Half of the hosts have no session, and so accept an outdated verdict. A controller is cut from the others and misses
# revocations that come into force. Then the others fail, and all gateways and frontends restart with only its state to load.
# They must not serve until the quorum returns.
extends: in-force-control.yaml
name: in-force-stale-restart

changes: {mix: {boot: 5, delete: 5, firewall: 90, move: 0}, active_flow_share: 1}
traffic:
  - {name: light, pattern: random_pairs, flows: 200, packets_per_second: 5, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
# A rule that denies a flow is deleted only after the timeout.
probes: {boots: 0, revocations: 0, timeout: 10s}

faults:
  timed:
    - {at: 0s, duration: 20s, kind: cut_control, role: host, count: 200, cordon: true}
    - {at: 1s, duration: 13s, kind: partition, role: controller, index: 3, peers: [controller]}
    - {at: 8s, duration: 6s, kind: kill, role: controller, index: 1}
    - {at: 8s, duration: 6s, kind: kill, role: controller, index: 2}
    - {at: 9s, duration: 200ms, kind: kill, role: frontend, all: true}
    - {at: 9s, duration: 200ms, kind: kill, role: gateway, all: true}
