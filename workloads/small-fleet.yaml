# 200 hosts without a fault, as the control of the workloads that extend this one. Use --scale 0.001 --change-rate 200.
extends: zone-loss.yaml
name: small-fleet
duration: 10s

cluster: {frontends: 2, gateways: 2}
bursts: []
windows: []
probes: {boots: 50000, revocations: 20000}
faults: {timed: []}
