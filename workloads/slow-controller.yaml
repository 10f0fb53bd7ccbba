# The leading one of three controllers has a packet delay of 200 ms. The other two form a quorum without it.
extends: delayed-host.yaml
name: slow-controller

fleet: {tenants: 50}
tenants: {sizes: 40}
changes: {rate: 150, zipf_exponent: 0, mix: {boot: 40, delete: 40, firewall: 20}}
probes: {boots: 300, timeout: 6s}

faults:
  timed: [{at: 3s, duration: 20s, kind: delay, delay: 200ms, role: controller, leader: true}]
windows: [{name: delay, start: 3s, end: 23s}]
