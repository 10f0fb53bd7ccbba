# Half of the hosts have no session, and so keep using a gateway that is cut from all its sources of changes. No wait may succeed
# while that gateway forwards their revoked flows, not even after the operator has removed it from the server list.
extends: in-force-stale-restart.yaml
name: in-force-stale-gateway

faults:
  timed:
    - {at: 0s, duration: 20s, kind: cut_control, role: host, count: 200, cordon: true}
    - {at: 4s, duration: 14s, kind: partition, role: gateway, index: 3, peers: [controller, frontend, gateway], remove: true}
