# A region gets 100,000 changes/s for 10 s: 85,000 over all tenants, and the burst's 15,000 boots. Writes may be refused
# meanwhile, so the window "after" decides the verdict. It can continue on the tenants of region.yaml.
extends: region.yaml
name: region-surge
duration: 40s

changes: {surges: [{start: 10s, end: 20s, factor: 5.667}]}

windows:
  - {name: before, start: 0s, end: 10s}
  - {name: surge, start: 10s, end: 20s}
  - {name: recovering, start: 20s, end: 30s}
  - {name: after, start: 30s, end: 40s}
latency_promises: {window: after}
