# Agents restart while no controller runs. Their heavy flows must return to direct paths.
extends: delayed-host.yaml
name: agent-restart-without-quorum

faults:
  timed:
    - {at: 1s, duration: 24s, kind: kill, role: controller, all: true}
    - {at: 2s, duration: 500ms, kind: kill, role: host, count: 40}
