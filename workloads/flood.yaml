# One tenant floods its shard with changes: 30,000 a second at scale 0.03, the scale that this
# file is sized for. Its changes may be refused; the small tenants must keep their promises.
extends: reference.yaml
name: flood
duration: 30s

tenants:
  named:
    - {name: largest, ports: 40000, hosts: 30000, change_share: 0.1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}
    - {name: flooder, heavy: true, ports: 67000, extra_change_rate: 1000000, subnet: 10.0.0.0/12}

# With immediate reuse each boot waits for a deletion, and those chains would throttle the load in the harness.
addresses: {reuse: last}
changes: {timeout: 1s}
bursts: []
windows: []
latency_promises: {group: small}
