# Most changes concern a running flow, while a frontend loses packets and a gateway lacks recent versions. The two hosts of
# a flow then learn of a change at different times, so neither hides a wrong verdict of the other.
format_version: 1
name: late-updates
duration: 20s
cluster: {controllers: 3, frontends: 2, gateways: 3, simhosts: 2}
fleet: {hosts: 200, ports: 1200, tenants: 8}
tenants: {sizes: 150}
policy: {allow_list_share: 0.5}
changes: {rate: 150, zipf_exponent: 0, mix: {boot: 20, delete: 20, firewall: 30, move: 30}, active_flow_share: 0.6}
traffic:
  - {name: light, pattern: random_pairs, flows: 300, packets_per_second: 5, packet_bytes: 200, replies: true, duration_seconds: 4}
  - {name: heavy, pattern: random_pairs, flows: 60, packets_per_second: 45, packet_bytes: 1300, replies: true, heavy: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {revocations: 200, minimum_samples: 50, offloaded_share: 0.7}
faults:
  timed:
    - {at: 2s, duration: 16s, kind: loss, probability: 0.1, role: frontend, index: 1}
    - {at: 4s, duration: 4s, kind: delay, delay: 2s, role: gateway, index: 1, peers: [controller, frontend]}
    - {at: 12s, duration: 4s, kind: delay, delay: 2s, role: gateway, index: 2, peers: [controller, frontend]}
