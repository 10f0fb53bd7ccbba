# The servers of the leader's zone (up to 2 of 5 controllers, a third of the frontends and of the gateways) are silent
# for 30 s, during the burst of boots.
extends: failover.yaml
name: zone-loss
duration: 60s

cluster: {controllers: 5, frontends: 6, gateways: 6}

bursts:
  - {tenant: burst, start: 1s, duration: 59s, ports: 20000, batch_size: 1000}

# Each 10 s window has 1,000 samples of each figure.
probes: {boots: 6300, revocations: 6300, timeout: 4s}

faults:
  timed: [{at: 10s, duration: 30s, kind: pause, leader: true}]

windows:
  - {name: before, start: 0s, end: 9s}
  - {name: silent, start: 9s, end: 39s}
  - {name: return, start: 39s, end: 60s}
