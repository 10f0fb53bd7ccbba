# The topology of the OVN comparison: 50 hosts of 10 ports. One tenant has half of the ports and the
# others 25 each, all in 10.0.0.0/16 and with 10 rules. Boots and rule changes are in the large tenant.
# Raise --change-rate in steps for the highest rate.
format_version: 1
name: ovn-50
duration: 10s

fleet: {hosts: 50, ports: 500, tenants: 11}
tenants:
  named:
    - {name: large, ports: 250, change_share: 1}
  sizes: 25
placement: {policy: round_robin}
policy: {firewall_rules: 10, tagged_share: 0.1}

changes:
  rate: 20
  arrival: uniform
  mix: {boot: 1, delete: 1}

probes: {boots: 100, revocations: 100, offloaded_share: 0, minimum_samples: 100}
