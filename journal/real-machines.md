# Runs on real machines

The machines are VMs with a 2 to 3 ms round trip. Their network is a userspace tunnel that uses the VM's own cores and queues 2,000 packets. Some VMs
lose up to half of their CPU time to other guests. Every run is listed, failed ones included.

## Faults

16 machines at MTU 1,500: 5 controllers, 3 frontends, 3 gateways, 4 simulators and the harness. `workloads/faults.yaml` at scale 0.04 for 150 s, with clock
steps of +90 and -120 s, two controllers partitioned, a frontend partitioned one way, a gateway cut from hosts, power loss on all controllers, and a
controller destroyed and replaced by an empty machine.

**Seed 7354852 failed: 10 of 4,266,507 packets were lost,** within 0.3 ms, 2.3 s after two controllers were cut off. A frontend and a gateway had followed
those controllers. They found a live source within 0.4 s, but it was in an election and so looked stale, and the search then waited 2 s for the silent
controllers. Meanwhile the frontend's hosts gave up on it together, and one simulator machine's transmit queue overflowed (505 drops). A search now ends
250 ms after its first offer, and a source that answers beats an equally stale silent one. The same logs showed subscribers switching between equally
stale peers during the power loss, because a 2 s old offer looked fresher than it was.
