# Internal load balancers whose backends are added, removed, drained, replaced and moved, while the guests of some hosts fail their
# health checks. It runs unscaled on 3 cores.
format_version: 1
name: load-balancers
duration: 25s

cluster: {controllers: 3, frontends: 2, gateways: 3}
fleet: {hosts: 60, ports: 400, tenants: 20}
tenants: {sizes: 20}
policy: {allow_list_share: 0.5}
changes: {rate: 20, mix: {boot: 40, delete: 40, firewall: 20}}
traffic:
  - {name: internal, pattern: random_pairs, flows: 40, packets_per_second: 5, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 100, wait_share: 1}

load_balancers:
  tenants: 8
  clients: 6
  servers: 12
  change_rate: 16
  mix: {membership: 40, drain: 35, replace: 10, move: 10, firewall: 5}
  traffic:
    - {name: short-tcp, pattern: balanced, protocol: tcp, flows: 40, packets_per_second: 20, packet_bytes: 200, duration_seconds: 0.3}
    - {name: long-tcp, pattern: balanced, protocol: tcp, flows: 100, packets_per_second: 5, packet_bytes: 200,
       duration_seconds: &lifetime {kind: uniform, min: 4, max: 20}}
    - {name: udp, pattern: balanced, flows: 60, packets_per_second: 5, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: passthrough-tcp, pattern: passthrough, protocol: tcp, flows: 30, packets_per_second: 5, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: passthrough-udp, pattern: passthrough, flows: 30, packets_per_second: 5, packet_bytes: 200, duration_seconds: *lifetime}
    - {name: heavy-tcp, pattern: balanced, protocol: tcp, flows: 12, packets_per_second: 200, packet_bytes: 1200, duration_seconds: *lifetime}
    - {name: heavy-udp, pattern: balanced, flows: 8, packets_per_second: 200, packet_bytes: 1200, duration_seconds: *lifetime}

faults:
  timed:
    - {at: 3s, duration: 8s, kind: fail_checks, role: host, count: 15}
    - {at: 15s, duration: 7s, kind: fail_checks, role: host, count: 15}
