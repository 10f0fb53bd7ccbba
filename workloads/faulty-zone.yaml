# One zone's servers have each kind of fault in turn, and agents restart during each.
extends: zone-loss.yaml
name: faulty-zone
duration: 128s

bursts:
  - {tenant: burst, start: 1s, duration: 126s, ports: 42000, batch_size: 1000}
probes: {boots: 13000, revocations: 13000}
windows: []

faults:
  timed:
    - &fault {at: 3s, duration: 6s, zone: zone-1, kind: kill}
    - &restart {at: 5s, duration: 100ms, kind: kill, role: host, count: 2000}
    - {<<: *fault, at: 21s, zone: zone-2, kind: partition}
    - {<<: *restart, at: 23s}
    - {<<: *fault, at: 39s, zone: zone-3, kind: partition_inbound}
    - {<<: *restart, at: 41s}
    - {<<: *fault, at: 57s, kind: partition_outbound}
    - {<<: *restart, at: 59s}
    - {<<: *fault, at: 75s, zone: zone-2, kind: delay, delay: 200ms}
    - {<<: *restart, at: 77s}
    - {<<: *fault, at: 93s, zone: zone-3, kind: loss, probability: 0.05}
    - {<<: *restart, at: 95s}
    - {<<: *fault, at: 111s, kind: slow_cpu, cpu_share: 0.1}
    - {<<: *restart, at: 113s}
