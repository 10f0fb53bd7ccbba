# A frontend restarts with the full fleet's 2,000,000 ports. The hosts are few, so that one machine holds them.
format_version: 1
name: frontend-start
duration: 12s

cluster: {frontends: 2}
fleet: {hosts: 10000, ports: 2000000, tenants: 60000}
tenants:
  sizes: {kind: pareto, alpha: 1.1, min: 2, max: 20000}
policy:
  firewall_rules: {kind: lognormal, median: 8, sigma: 1, min: 2, max: 200}
  tagged_share: 0.5
  routes: {kind: lognormal, median: 2, sigma: 1, min: 1, max: 50}

changes:
  rate: 500
  mix: {boot: 40, delete: 40, firewall: 15, route: 3, move: 2}

faults:
  timed:
    - {at: 2s, kind: kill, role: frontend, count: 1, duration: 4s}
