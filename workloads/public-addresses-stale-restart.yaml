# The third gateway and half of the hosts miss the reuse of addresses. Then the controllers and frontends fail, and the first
# uplink restarts with only the third gateway's state to load. It must stay closed until the controllers return. The second
# uplink has the only current state, which no gateway can load, and must carry all packets of the outside meanwhile.
extends: public-addresses.yaml
name: public-addresses-stale-restart

faults:
  timed:
    - {at: 1s, duration: 18s, kind: cut_control, role: host, count: 30, cordon: true}
    - {at: 2s, duration: 7500ms, kind: partition, role: gateway, index: 3, peers: [controller, frontend, gateway]}
    - {at: 9s, duration: 7s, kind: kill, role: controller, all: true}
    - {at: 9s, duration: 7s, kind: kill, role: frontend, all: true}
    - {at: 9s, duration: 7s, kind: partition, role: gateway, index: 2, peers: [gateway], tcp_only: true}
    - {at: 9s, duration: 1s, kind: kill, role: gateway, index: 1}
