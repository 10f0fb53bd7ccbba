# load-balancers.yaml while gateways, agents and frontends fail. From 40 s no controller runs, and backends fail meanwhile.
# The worst 10 s of round_trip_ms, from 22 s, show the packets that hosts without a session have held.
extends: load-balancers.yaml
name: load-balancers-faults
duration: 70s

faults:
  timed:
    - {at: 3s, duration: 3s, kind: kill, role: gateway, index: 1}
    - {at: 9s, duration: 7s, kind: kill, role: host, count: 8}
    - {at: 18s, duration: 2s, kind: pause, role: gateway, index: 2}
    - {at: 22s, duration: 8s, kind: cut_control, role: host, count: 15}
    - {at: 23s, duration: 6s, kind: partition, role: gateway, index: 3, peers: [controller, frontend, gateway]}
    - {at: 32s, duration: 1s, kind: stop, role: gateway, index: 1}
    - {at: 35s, duration: 2s, kind: kill, role: frontend, index: 1}
    - {at: 40s, duration: 16s, kind: kill, role: controller, all: true}
    - {at: 42s, duration: 7s, kind: fail_checks, role: host, count: 15}
    - {at: 50s, duration: 6s, kind: pause, role: host, count: 6}
