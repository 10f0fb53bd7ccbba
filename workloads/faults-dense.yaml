# Faults on a fleet of another shape than the reference: 25 ports per host, few tenants, mostly IPv6,
# tagged rules, many routes, and a change mix of mostly moves, rule changes and route changes.
# Needs root, or access to /dev/net/tun.
format_version: 1
name: faults-dense
duration: 60s

cluster: {controllers: 5, frontends: 3, gateways: 3, simhosts: 4}

fleet: {hosts: 20000, ports: 500000, tenants: 3000}

tenants:
  named:
    - {name: ipv6, ports: 30000, change_share: 0.2, firewall_rules: 120, routes: 80, subnet: "fd12:3456::/64"}
    - {name: batch, ports: 2500, change_share: 0.05, firewall_rules: 6, routes: 4, subnet: "fd12:3456::/64"}
  sizes: {kind: lognormal, median: 60, sigma: 1.2, min: 4, max: 3000}

placement: {policy: round_robin, ports_per_host: 3}

addresses:
  reuse: immediate
  ranges:
    - {prefix: "fd12:3456::/64", weight: 70}
    - {prefix: 172.20.0.0/16, weight: 30}

policy:
  firewall_rules: {kind: uniform, min: 4, max: 60}
  tagged_share: 0.9
  tag_count: 3
  allow_list_share: 0.5
  routes: {kind: uniform, min: 3, max: 30}

changes:
  rate: 9000
  arrival: uniform
  zipf_exponent: 0.4
  mix: {boot: 15, delete: 15, firewall: 25, route: 20, move: 25, tag: 10}
  active_flow_share: 0.06
  surges: [{start: 20s, end: 26s, factor: 3}]

bursts:
  - {tenant: batch, start: 10s, duration: 35s, ports: 10000, batch_size: 250, concurrent_calls: true, delete_duration: 5s}

traffic:
  - {name: short, pattern: random_pairs, flows: 25000, packets_per_second: 3, packet_bytes: 120, replies: true,
     duration_seconds: {kind: uniform, min: 1, max: 6}}
  - {name: heavy, pattern: random_pairs, flows: 3000, packets_per_second: 45, packet_bytes: 1300, replies: true, heavy: true,
     duration_seconds: {kind: exponential, mean: 25, min: 3, max: 120}}
  - {name: on-off, pattern: random_pairs, flows: 2000, packets_per_second: 40, packet_bytes: 1100, replies: true, "on": 3s, "off": 9s,
     duration_seconds: 40}
  - {name: incast, pattern: incast, group_size: 12, flows: 1800, packets_per_second: 15, packet_bytes: 900, duration_seconds: 12}
  - {name: same-host, pattern: same_host, flows: 1000, packets_per_second: 20, packet_bytes: 1000, replies: true, duration_seconds: 8}
  - {name: routed, pattern: routed, flows: 2000, packets_per_second: {kind: uniform, min: 2, max: 60}, packet_bytes: 1200, duration_seconds: 15}
  - {name: denied, pattern: denied, flows: 1000, packets_per_second: 25, packet_bytes: 1200, duration_seconds: 7}
  # Half of the tenants have allow lists. The server of each connection streams, so lost connection state shows as loss.
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 3000, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: {kind: uniform, min: 10, max: 40}}

probes: {boots: 1000, revocations: 1000, offloads: 500, minimum_samples: 400, offloaded_share: 0.7, wait_interval: 30ms}

faults:
  random:
    - {roles: [controller], count: {kind: uniform, min: 1, max: 5}, gap_seconds: {kind: uniform, min: 3, max: 9},
       duration_seconds: &duration {kind: uniform, min: 0.3, max: 6}, probability: 0.3, delay: 150ms}
    - {roles: [frontend], count: {kind: uniform, min: 1, max: 3}, gap_seconds: {kind: uniform, min: 2, max: 8},
       duration_seconds: *duration, probability: 0.3, delay: 150ms}
    - {roles: [gateway], gap_seconds: {kind: uniform, min: 15, max: 25}, duration_seconds: *duration, probability: 0.3, delay: 150ms}
    - &cut {roles: [host], kinds: [cut_control], reuse_address: true, gap_seconds: 0.2, duration_seconds: {kind: uniform, min: 5, max: 35}}
    - *cut
    - *cut
    - &disk {roles: [host], kinds: [kill, rollback, wipe], reuse_address: true, gap_seconds: 0.2, duration_seconds: *duration}
    - *disk
    - {roles: [host], reuse_address: true, gap_seconds: 0.2, duration_seconds: *duration, probability: 0.3, delay: 150ms}
