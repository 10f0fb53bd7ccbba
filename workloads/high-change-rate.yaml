# The reference fleet at 150,000 changes/s. It needs several generators; see "Several generators" in
# docs/benchmark.md. As many changes wait as at the reference rate.
extends: reference.yaml
name: high-change-rate
duration: 60s

changes: {rate: 150000, active_flow_share: 0.0001}
probes: {wait_share: 0, wait_interval: 7ms}
windows: []
