# Latency and memory in the OVN comparison (journal/measurements/ovn-comparison.md): 50 hosts of 10 ports. One tenant
# has half of the ports and the others 25 each, all in 10.0.0.0/16 and with 10 rules. Boots and rule
# changes are in the large tenant.
format_version: 1
name: ovn-50
duration: 10s
warmup: 2s

cluster:
  # Like an OVN chassis, each host has a process and a store of its own.
  hosts_per_simhost: 1
  # The threshold keeps probes at 2 ms intervals on the gateway path.
  arguments: {frontend: [--offload-threshold=200000]}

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

probes: {boots: 100, revocations: 100, offloaded_share: 0, minimum_samples: 100, interval: 2ms, timeout: 2200ms}
