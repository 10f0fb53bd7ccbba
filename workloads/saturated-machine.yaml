# All controllers restart on saturated cores that they share with the gateways. violation_count must be 0; the run is invalid and slow.
# Gateways raise their priority, which needs root.
# Use --scale 0.06 on four cores. --scale 0.006 is the control.
extends: restart-controllers.yaml
name: saturated-machine
duration: 12s
seed: 544155951

cluster: {controllers: 5}
