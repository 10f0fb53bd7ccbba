# public-addresses.yaml while the uplinks stall in turn, each time for under 1 s. No packet may be lost, not even one that waits
# in the uplink's queue and that only a change during the stall permits.
extends: public-addresses.yaml
name: public-addresses-stalls

faults:
  timed:
    - {at: 1s, duration: 900ms, kind: pause, role: gateway, index: 1}
    - {at: 4s, duration: 900ms, kind: pause, role: gateway, index: 2}
    - {at: 7s, duration: 500ms, kind: pause, role: gateway, index: 1}
    - {at: 10s, duration: 200ms, kind: pause, role: gateway, index: 2}
    - {at: 13s, duration: 900ms, kind: pause, role: gateway, index: 1}
    - {at: 16s, duration: 900ms, kind: pause, role: gateway, index: 2}
