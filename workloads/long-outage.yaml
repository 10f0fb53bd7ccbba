# All controllers are killed during a surge, for longer than request IDs are retained. Every unknown
# outcome must still be resolved afterwards, so that the checker can judge every tenant.
extends: delayed-host.yaml
name: long-outage
duration: 72s

changes:
  rate: 200
  timeout: 1s
  mix: {boot: 40, delete: 40, firewall: 20}
  surges: [{start: 1500ms, end: 2200ms, factor: 100}]

faults:
  timed: [{at: 2s, duration: 60s, kind: kill, role: controller, all: true}]
