# cold-start.yaml with the promise of a region: the verdict covers the time from 60 s after the start of all servers.
# It can continue on the tenants of region.yaml.
extends: cold-start.yaml
name: region-cold-start
latency_promises: {window: recovered}
