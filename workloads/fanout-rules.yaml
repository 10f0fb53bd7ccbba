# Rule changes alone, in the tenant of fanout-boots.yaml with 900 firewall rules.
# 200 heavy flows are offloaded during the warm-up, and 2% of the changes deny one of them.
extends: fanout-boots.yaml
name: fanout-rules

tenants:
  named:
    - {name: largest, ports: 40000, hosts: 30000, change_share: 1, firewall_rules: 900, routes: 50, subnet: 10.0.0.0/16}

changes:
  mix: {boot: 0, firewall: 1}
  # Half of these select a light flow, find none, and become ordinary changes.
  active_flow_share: 0.04

traffic:
  - {name: heavy, pattern: random_pairs, flows: 200, packets_per_second: 80, packet_bytes: 1200, heavy: true}

probes: {boots: 0}
