# TCP connections whose servers stream, while agents crash, ports move and rules change. The servers of the
# control plane have no faults, so few losses are excused. Fits one machine.
format_version: 1
name: faults-connections
duration: 30s

fleet: {hosts: 40, ports: 1200, tenants: 30}
tenants: {sizes: 40}
policy: {firewall_rules: 6, allow_list_share: 0.5}
changes: {rate: 60, mix: {boot: 10, delete: 10, firewall: 40, move: 30, tag: 10}, active_flow_share: 0.2}

traffic:
  - {name: light, pattern: random_pairs, protocol: tcp, flows: 200, packets_per_second: 0.5, server_packets_per_second: 10,
     packet_bytes: 200, duration_seconds: &lifetime {kind: uniform, min: 10, max: 30}}
  - {name: heavy, pattern: random_pairs, protocol: tcp, flows: 20, packets_per_second: 30, server_packets_per_second: 30,
     packet_bytes: 1200, heavy: true, duration_seconds: *lifetime}

probes: {revocations: 200, wait_interval: 50ms}

faults:
  random:
    - {roles: [host], kinds: [kill], count: 2, gap_seconds: 0.5, duration_seconds: 0.1}
    - {roles: [host], kinds: [rollback, wipe], gap_seconds: 2, duration_seconds: 0.5}
