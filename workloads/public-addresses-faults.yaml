# public-addresses.yaml with five controllers, while uplinks, leaders and agents fail. From 5 s an uplink and a third of the hosts
# are stale together, so only the wait for that uplink keeps their released addresses from other tenants.
extends: public-addresses.yaml
name: public-addresses-faults
duration: 70s

cluster: {controllers: 5}

faults:
  timed:
    - {at: 4s, duration: 11s, kind: cut_control, role: host, count: 20, cordon: true}
    - {at: 5s, duration: 9s, kind: partition, role: gateway, index: 1, peers: [controller, frontend, gateway]}
    - {at: 9s, duration: 2s, kind: kill, role: controller, leader: true}
    - {at: 22s, duration: 2s, kind: kill, role: gateway, index: 1}
    - {at: 27s, duration: 2s, kind: pause, role: gateway, index: 2}
    - {at: 32s, duration: 3s, kind: pause, role: controller, leader: true}
    - {at: 36s, duration: 7s, kind: partition, role: gateway, index: 2}
    - {at: 46s, duration: 1s, kind: stop, role: gateway, index: 1}
    - {at: 50s, duration: 2s, kind: kill, role: gateway, index: 3}
    - {at: 54s, duration: 2s, kind: kill, role: frontend, index: 1}
    - {at: 57s, duration: 10s, kind: cut_control, role: host, count: 20, cordon: true}
    - {at: 58s, duration: 7s, kind: partition, role: gateway, index: 3, peers: [controller, frontend, gateway]}
  random:
    - {roles: [host], kinds: [kill], count: 1, gap_seconds: 1, duration_seconds: 0.1}
