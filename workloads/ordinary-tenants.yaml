# Small tenants on few hosts, with enough samples for a stable p99. The heavy-*.yaml files and the
# search command add heavy tenants to it.
format_version: 1
name: ordinary-tenants
duration: 15s

cluster: {simhosts: 2}
fleet: {hosts: 400, ports: 4000, tenants: 200}
tenants: {sizes: 20}
policy: {firewall_rules: 8, routes: 2, tag_count: 64}
# With immediate reuse each boot waits for a deletion, and those chains would throttle a heavy tenant in the harness.
addresses: {reuse: last}
changes: {rate: 200, timeout: 2s, zipf_exponent: 0, mix: {boot: 40, delete: 40, firewall: 20}}

traffic:
  - {name: light, pattern: random_pairs, flows: 1000, packets_per_second: 2, packet_bytes: 200, replies: true}

probes: {boots: 1000, revocations: 400, timeout: 2200ms, wait_share: 0.1}
latency_promises: {group: small}
