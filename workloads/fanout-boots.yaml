# Boots alone, in a tenant of 40,000 VMs on 30,000 hosts, without traffic: the fan-out table of the report is
# the cost of a boot. Vary the tenant's size with --scale, at a fixed --change-rate.
format_version: 1
name: fanout-boots
duration: 15s

fleet: {hosts: 30000, ports: 40000, tenants: 1}
tenants:
  named:
    - {name: largest, ports: 40000, hosts: 30000, change_share: 1, firewall_rules: 200, routes: 50, subnet: 10.0.0.0/16}

changes:
  rate: 100
  mix: {boot: 1}

probes: {boots: 1000}
