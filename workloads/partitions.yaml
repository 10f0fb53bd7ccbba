# Whole roles are cut from each other while another path remains, and agents restart meanwhile.
extends: faulty-controller.yaml
name: partitions
duration: 65s

faults:
  timed:
    - &cut {at: 5s, duration: 10s, kind: partition, role: gateway, all: true, peers: [controller]}
    - &restart {at: 8s, duration: 100ms, kind: kill, role: host, count: 2000}
    - {<<: *cut, at: 20s, peers: [frontend]}
    - {<<: *restart, at: 23s}
    - {<<: *cut, at: 35s, role: frontend}
    - {<<: *restart, at: 38s}
    - {<<: *cut, at: 50s, role: frontend, kind: partition_outbound}
    - {<<: *restart, at: 53s}
