# A tenant of 80,000 ports waits for its versions continually, and boots 3,000 VMs a second in simultaneous calls.
extends: ordinary-tenants.yaml
name: heavy-waits

fleet: {ports: 84000, tenants: 201}
tenants:
  named: [{name: heavy, heavy: true, ports: 80000, subnet: 10.0.0.0/14, calls: [{kind: wait, rate: 2000, concurrency: 256}]}]
bursts: [{tenant: heavy, duration: 5s, ports: 15000, batch_size: 1000, concurrent_calls: true, delete_duration: 5s}]
