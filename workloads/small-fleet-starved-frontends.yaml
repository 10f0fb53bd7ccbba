# All frontends have a tenth of the CPU time that they need. Read missed_promises and failovers.host_moves.
# Use --scale 0.001 --change-rate 200.
extends: small-fleet.yaml
name: small-fleet-starved-frontends

faults:
  timed: [{at: 1s, duration: 8s, kind: slow_cpu, cpu_share: 0.01, role: frontend, all: true}]
