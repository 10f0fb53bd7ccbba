# A tenant sends 20,000 light packets a second through 1,999 deny rules of 64 addresses each.
extends: ordinary-tenants.yaml
name: heavy-block-list

fleet: {ports: 6000, tenants: 201}
tenants:
  named:
    - name: heavy
      heavy: true
      ports: 2000
      firewall_rules: 1999
      block_list: true
      rule_width: {prefixes: 64}
      traffic: [{name: filtered, pattern: random_pairs, flows: 2000, packets_per_second: 10, packet_bytes: 100}]
