# One tenant writes 5,000 changes/s throughout. From 22 s the frontends have a fraction of the CPU time that this needs.
# A known issue: the small tenants' boots then take seconds, although the heavy tenant is limited.
format_version: 1
name: starved-frontends-with-heavy-tenant
duration: 62s
cluster: {controllers: 3, gateways: 2, frontends: 2}
fleet: {hosts: 40, ports: 700, tenants: 21}
tenants:
  sizes: 30
  named:
    - {name: heavy, heavy: true, ports: 100, subnet: 10.0.0.0/12, extra_change_rate: 5000, mix: {boot: 50, delete: 50}, max_writes_per_second: 100000}
addresses: {reuse: last}
policy: {allow_list_share: 0.5}
changes: {rate: 40, timeout: 2s, zipf_exponent: 0, mix: {boot: 45, delete: 45, firewall: 10}}
traffic:
  - {name: light, pattern: random_pairs, flows: 50, packets_per_second: 1, packet_bytes: 200, replies: true}
  - {name: connections, pattern: random_pairs, protocol: tcp, flows: 10, packets_per_second: 0.2, server_packets_per_second: 0.5,
     packet_bytes: 200}
probes: {boots: 300, timeout: 12s, interval: 5ms, wait_share: 0.1}
faults:
  timed: [{at: 22s, duration: 39s, kind: slow_cpu, cpu_share: 0.03, role: frontend, all: true}]
