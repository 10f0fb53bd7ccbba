# cold-start.yaml with the promise of a region: the verdict covers the time from 60 s after the start of all servers.
# It can continue on the tenants of region.yaml.
extends: cold-start.yaml
name: region-cold-start
latency_promises: {window: recovered}
# At scale 1 the deletions would exceed the tenant's write quota, and its port quota holds 65 s of boots.
# They cover the outage and the window "recovered".
bursts:
  - {tenant: burst, start: 5s, duration: 35s, ports: 525000, batch_size: 250, concurrent_calls: true}
  - {tenant: burst, start: 70s, duration: 30s, ports: 450000, batch_size: 250, concurrent_calls: true}
