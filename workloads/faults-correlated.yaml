# Faults that hit several targets at once, up to every controller or every frontend, on few tenants whose
# ports move often and whose flows change their paths often. Sized for --scale 0.005 to 0.02.
extends: faults.yaml
name: faults-correlated

fleet: {hosts: 40000, ports: 400000, tenants: 6000}
tenants:
  sizes: {kind: pareto, alpha: 1.1, min: 8, max: 20000}

changes:
  rate: 20000
  mix: {boot: 30, delete: 30, firewall: 15, route: 5, move: 20}
  active_flow_share: 0.1
  timeout: 2s

faults:
  random:
    - {roles: [controller], kinds: [rollback, wipe], count: {kind: uniform, min: 1, max: 2}, gap_seconds: {kind: uniform, min: 3, max: 12},
       duration_seconds: &duration {kind: lognormal, median: 2, sigma: 0.8, min: 0.05, max: 8}}
    - {roles: [controller], kinds: [kill, stop, pause, partition, partition_inbound, partition_outbound], count: {kind: uniform, min: 1, max: 6},
       gap_seconds: &gap {kind: uniform, min: 2, max: 10}, duration_seconds: *duration}
    - {roles: [frontend], count: {kind: uniform, min: 1, max: 4}, gap_seconds: *gap, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - {roles: [gateway], count: {kind: uniform, min: 1, max: 2}, gap_seconds: {kind: uniform, min: 6, max: 16}, duration_seconds: *duration,
       probability: 0.2, delay: 80ms}
    - {roles: [simhost], gap_seconds: {kind: uniform, min: 10, max: 25}, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - {roles: [host], kinds: [cut_control], count: 1000, reuse_address: true, gap_seconds: 0.3, duration_seconds: {kind: uniform, min: 2, max: 35}}
    - &any {roles: [host], count: 500, reuse_address: true, gap_seconds: 0.3, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - *any
