# public-addresses.yaml with stale hosts, and then a stale gateway. First, hosts propose the NAT ports of blocks that their ports
# have left, and none may leave with the address of the new NAT. Then the current gateway stalls, so hosts ask one that is behind
# them, which may answer none of their DNS queries.
extends: public-addresses.yaml
name: public-addresses-stale

cluster: {gateways: 2}
outside:
  tenants: 8
  spare_nats: 2
  mix: {address: 10, swap: 5, nat: 60, firewall: 15, move: 10}

faults:
  timed:
    - {at: 0s, duration: 6s, kind: cut_control, role: host, count: 20, cordon: true}
    - {at: 10s, duration: 7s, kind: partition, role: gateway, index: 1, peers: [controller, frontend, gateway]}
    - {at: 12s, duration: 300ms, kind: pause, role: gateway, index: 2}
    - {at: 14s, duration: 300ms, kind: pause, role: gateway, index: 2}
    - {at: 16s, duration: 300ms, kind: pause, role: gateway, index: 2}
