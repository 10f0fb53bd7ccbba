# For five seconds the change rate is 400 times the reference: 60,000 a second at scale 0.03, the
# scale that this file is sized for. Changes may be refused then; afterwards the promises must hold.
extends: reference.yaml
name: overload
duration: 30s

# With more cores, the generator would saturate before the controllers.
cluster: {controller_cores: 1}

# With immediate reuse each boot waits for a deletion, and those chains would throttle the load in the harness.
addresses: {reuse: last}
changes:
  timeout: 1s
  surges:
    - {start: 5s, end: 10s, factor: 400}
bursts: []

windows:
  - {name: overload, start: 5s, end: 10s}
  - {name: recovered, start: 15s, end: 30s}
latency_promises: {window: recovered}
