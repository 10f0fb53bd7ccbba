# public-addresses-stale-restart.yaml, but the second uplink fails too, so the first would get all packets of the outside if it
# opened. The run fails by delivery and autonomy, because no uplink is open and every remaining gateway lacks the hosts' versions.
# Read its last line, which must have no violation of isolation.
extends: public-addresses.yaml
name: public-addresses-stale-restart-outage

faults:
  timed:
    - {at: 1s, duration: 18s, kind: cut_control, role: host, count: 30, cordon: true}
    - {at: 2s, duration: 7500ms, kind: partition, role: gateway, index: 3, peers: [controller, frontend, gateway]}
    - {at: 9s, duration: 7s, kind: kill, role: controller, all: true}
    - {at: 9s, duration: 7s, kind: kill, role: frontend, all: true}
    - {at: 9s, duration: 7s, kind: kill, role: gateway, index: 2}
    - {at: 9s, duration: 1s, kind: kill, role: gateway, index: 1}
