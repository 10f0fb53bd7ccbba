# A gateway or a frontend is paused, or lacks recent changes, during revocations. A tenth of the hosts have no session, so
# that they accept an outdated verdict of a gateway. No wait may succeed while a server can still decide by an older version.
extends: in-force-control.yaml
name: in-force-paused-servers

faults:
  timed:
    - {at: 0s, duration: 20s, kind: cut_control, role: host, count: 40, cordon: true}
    - {at: 1s, duration: 300ms, kind: pause, role: gateway, index: 1}
    - {at: 3s, duration: 300ms, kind: pause, role: frontend, index: 1}
    - {at: 5s, duration: 2s, kind: pause, role: gateway, index: 2}
    - {at: 9s, duration: 3s, kind: delay, delay: 1500ms, role: gateway, index: 3, peers: [controller, frontend]}
    - {at: 15s, duration: 2s, kind: pause, role: frontend, index: 2}
