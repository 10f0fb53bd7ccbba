# Hosts with offloaded flows are fenced: healthy ones, ones that are cut off and confirm later, and ones that are shut down.
# Their ports then move. After a confirmation the host must neither run a port nor block a wait.
extends: in-force-control.yaml
name: fences

faults:
  timed:
    - {at: 1s, duration: 4s, kind: fence, role: host, count: 2, revoke_pair: true}
    - {at: 3s, duration: 4s, kind: fence_stopped, role: host, count: 2, revoke_pair: true}
    - {at: 7s, duration: 6s, kind: fence_cut_off, role: host, count: 2, revoke_pair: true}
    - {at: 15s, duration: 4s, kind: fence, role: host, count: 3, tenant: largest}
