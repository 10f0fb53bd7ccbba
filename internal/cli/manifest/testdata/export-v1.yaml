format_version: 1
tenant: acme
exported: {subnets: sha256-731fe0a0d59454d4, ports: sha256-20caed3956e451a4, rules: sha256-601335cf3899db87,
  routes: sha256-6b70eacaf3f47aa4}
subnets:
  - name: main
    prefix: 10.0.0.0/16
  - name: main6
    prefix: fd00::/64
ports:
  - name: db
    host: host-2
    addresses: [10.0.0.3, 'fd00::2']
    mac: "02:00:00:00:00:07"
    tags: [db]
  - name: nat
    host: host-1
    addresses: [10.0.0.2]
    mac: "02:00:00:00:00:05"
    ip_forwarding: true
  - name: web
    host: host-1
    addresses: [10.0.0.10]
    mac: "02:00:00:00:00:06"
    tags: [public, web]
rules:
  - name: allow-internal
    direction: ingress
    action: allow
    priority: 65534
    protocol: any
    remote_prefixes: [internal]
  - name: no-ssh
    direction: ingress
    action: deny
    priority: 100
    protocol: tcp
    ports: ["22", 2200-2299]
    remote_prefixes: [10.0.0.0/8]
    target_tags: [web]
routes:
  - name: egress
    prefix: 0.0.0.0/0
    next_hop: nat
