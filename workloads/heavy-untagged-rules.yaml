# Each offloaded flow of a tenant matches hundreds of wide rules, so one resolution takes milliseconds.
extends: ordinary-tenants.yaml
name: heavy-untagged-rules

fleet: {ports: 6000, tenants: 201}
tenants:
  named:
    - name: heavy
      heavy: true
      ports: 2000
      firewall_rules: 2000
      rule_width: {port_ranges: 64}
      tagged_share: 0
      extra_change_rate: 200
      mix: {firewall: 1}
      traffic:
        - {name: incast, pattern: incast, group_size: 400, flows: 400, packets_per_second: 20, packet_bytes: 1300, heavy: true, best_effort: true}
