tenant: acme
subnets:
  - name: main
    prefix: 10.0.0.0/16
  - name: main6
    prefix: fd00::/64
ports:
  - name: db
    host: host-2
    tags: [db]
  - name: nat
    host: host-1
    addresses: [10.0.0.2]
    ip_forwarding: true
  - name: web
    host: host-1
    addresses: [10.0.0.10]
    tags: [web, public]
rules:
  - name: allow-internal
    direction: ingress
    action: allow
    priority: 65534
    remote_prefixes: [internal]
  - name: no-ssh
    direction: ingress
    action: deny
    priority: 100
    protocol: tcp
    ports: [22, 2200-2299]
    remote_prefixes: [10.0.0.0/8]
    target_tags: [web]
routes:
  - name: egress
    prefix: 0.0.0.0/0
    next_hop: nat
