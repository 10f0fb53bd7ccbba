# A tenant with offloaded flows changes its wide rules as fast as the cluster admits.
extends: ordinary-tenants.yaml
name: heavy-permissions

fleet: {ports: 6000, tenants: 201}
tenants:
  named:
    - name: heavy
      heavy: true
      ports: 2000
      firewall_rules: 2000
      rule_width: {port_ranges: 64, tags: 16}
      tagged_share: 1
      extra_change_rate: 5000
      mix: {firewall: 1}
      traffic:
        - {name: incast, pattern: incast, group_size: 400, flows: 400, packets_per_second: 20, packet_bytes: 1300, heavy: true, best_effort: true}
