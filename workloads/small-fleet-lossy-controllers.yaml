# Three of five controllers lose 30% of their packets. Read boot_ms and in_force_ms.
# Use --scale 0.001 --change-rate 200. Needs root.
extends: small-fleet.yaml
name: small-fleet-lossy-controllers

faults:
  timed: [{at: 1s, duration: 8s, kind: loss, probability: 0.3, role: controller, count: 3}]
