# The frontends lose 30% of their packets to and from hosts. Read boot_ms, and the max of version_ms.
# Use --scale 0.001 --change-rate 200. Needs root.
extends: small-fleet.yaml
name: small-fleet-lossy-frontends

faults:
  timed: [{at: 1s, duration: 8s, kind: loss, probability: 0.3, role: frontend, all: true, peers: [simhost]}]
