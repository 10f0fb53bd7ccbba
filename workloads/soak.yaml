# Half an hour of random faults. The report says whether memory, disk, goroutines and open files level off.
# A restart would hide a leak, so the first process of each role has every fault except those that restart it.
# A controller's logs fill after about 1.5 million writes, so at a small scale add --change-rate 3000.
extends: faults.yaml
name: soak
duration: 30m

# Small tenants come and go throughout. Memory must fall after the large one is deleted, at 9 minutes.
transient_tenants:
  - {count: 90000, ports: 20, lifetime: 1m}
  - {count: 1, ports: 1000000, start: 5m, lifetime: 4m}

faults:
  random:
    - {roles: [controller, frontend], kinds: &surviving [pause, partition, partition_inbound, partition_outbound, loss, duplicate, delay],
       gap_seconds: {kind: exponential, mean: 2, min: 0.5, max: 10},
       duration_seconds: &duration {kind: lognormal, median: 2.5, sigma: 0.8, min: 0.2, max: 10}, probability: 0.2, delay: 80ms}
    - {roles: [controller, frontend], kinds: &restarting [kill, stop, rollback, wipe], exclude_first: true,
       gap_seconds: {kind: exponential, mean: 7, min: 0.5, max: 20}, duration_seconds: *duration}
    - {roles: [gateway, simhost], kinds: *surviving, gap_seconds: {kind: uniform, min: 4, max: 12}, duration_seconds: *duration, probability: 0.2, delay: 80ms}
    - {roles: [gateway, simhost], kinds: *restarting, exclude_first: true, gap_seconds: {kind: uniform, min: 20, max: 50}, duration_seconds: *duration}
    - {roles: [host], kinds: [cut_control], count: 300, reuse_address: true, gap_seconds: 0.3, duration_seconds: {kind: uniform, min: 2, max: 12}}
    - {roles: [host], count: 300, reuse_address: true, gap_seconds: 0.3, duration_seconds: *duration, probability: 0.2, delay: 80ms}
