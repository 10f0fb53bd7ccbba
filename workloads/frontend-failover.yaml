# Short stalls and a slow processor must move no hosts. Then a zone's servers are silent, and return.
extends: zone-loss.yaml
name: frontend-failover
duration: 32s

bursts:
  - {tenant: burst, start: 1s, duration: 30s, ports: 10000, batch_size: 1000}
probes: {boots: 3400, revocations: 3400}
windows: []

faults:
  timed:
    - {at: 1s, duration: 200ms, kind: pause, role: frontend, index: 2}
    - {at: 3s, duration: 200ms, kind: pause, zone: zone-1}
    - {at: 5s, duration: 4s, kind: slow_cpu, cpu_share: 0.5, role: frontend, index: 3}
    - {at: 12s, duration: 10s, kind: pause, zone: zone-1}
