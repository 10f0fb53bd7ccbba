# A tenant of 12,000 ports has 300 waits a second, which share their work, while frontends stall or restart and hosts are dead.
# Run it without --scale.
extends: three-machines.yaml
name: large-tenant-waits
duration: 40s

fleet: {hosts: 600, ports: 14000, tenants: 100}
tenants:
  named: [{name: largest, ports: 12000, change_share: 0.9, firewall_rules: 50, routes: 10, subnet: 10.0.0.0/16}]
changes: {rate: 600}
bursts: []
probes: {boots: 400, revocations: 400, offloads: 50, minimum_samples: 50, wait_share: 0.5, wait_interval: 100ms}

faults:
  timed:
    - {at: 3s, duration: 3s, kind: pause, role: frontend, count: 1}
    - {at: 10s, duration: 7s, kind: pause, role: host, count: 20}
    - {at: 22s, duration: 3s, kind: kill, role: frontend, count: 1}
    - {at: 30s, duration: 3s, kind: cut_control, role: host, count: 100}
windows: []
