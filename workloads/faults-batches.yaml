# The random faults of faults.yaml, while one tenant boots and deletes ports in writes of 1,000 operations at any scale.
extends: faults.yaml
name: faults-batches
bursts:
  - {tenant: burst, start: 2s, duration: 40s, ports: 10000, batch_size: 1000, delete_duration: 15s, unscaled: true}
