# A zone becomes silent while the frontends have just over half of --max-sessions, so that not every host gets a standby
# connection, and while half of the other zones' frontends are slow. Run it unscaled on 5 cores.
format_version: 1
name: full-frontends-zone-loss
duration: 26s
warmup: 5s

cluster: {controllers: 3, frontends: 9, gateways: 3, simhosts: 3, arguments: {frontend: [--max-sessions=790]}}
fleet: {hosts: 3600, ports: 24000, tenants: 700}
tenants:
  named: [{name: largest, ports: 600, change_share: 0.1, subnet: 10.0.0.0/16}]
  sizes: {kind: pareto, alpha: 1.1, min: 2, max: 400}
policy: {firewall_rules: 8, allow_list_share: 0.5}
changes: {rate: 100, mix: {boot: 40, delete: 40, firewall: 18, move: 2}}
traffic:
  - {name: light, pattern: random_pairs, flows: 1300, packets_per_second: 0.6, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 1000, revocations: 4, timeout: 4s, wait_share: 0.05}

faults:
  timed:
    - {at: 200ms, duration: 350ms, kind: pause, role: frontend, index: 2}
    - {at: 600ms, duration: 350ms, kind: pause, role: frontend, index: 3}
    - {at: 1000ms, duration: 350ms, kind: pause, role: frontend, index: 5}
    - {at: 1400ms, duration: 350ms, kind: pause, role: frontend, index: 2}
    - {at: 1800ms, duration: 350ms, kind: pause, role: frontend, index: 3}
    - {at: 2200ms, duration: 350ms, kind: pause, role: frontend, index: 5}
    - {at: 2600ms, duration: 350ms, kind: pause, role: frontend, index: 2}
    - {at: 3000ms, duration: 350ms, kind: pause, role: frontend, index: 3}
    - {at: 3400ms, duration: 350ms, kind: pause, role: frontend, index: 5}
    - {at: 3800ms, duration: 350ms, kind: pause, role: frontend, index: 2}
    - {at: 4200ms, duration: 350ms, kind: pause, role: frontend, index: 3}
    - {at: 4600ms, duration: 350ms, kind: pause, role: frontend, index: 5}
    - {at: 10s, duration: 15s, kind: pause, zone: zone-1}
