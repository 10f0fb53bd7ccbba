# Every controller, frontend and gateway of a region is killed during the burst of boots, and all start together 10 s later.
# The calls of that time are retried, and so form a backlog. Use --scale 0.04 on one 32-core machine.
# The verdict allows 6 s for the recovery at any size. The promise at scale 1 is 60 s, which the window "recovered" shows.
extends: region.yaml
name: cold-start
duration: 100s

changes: {timeout: 45s}

faults:
  timed:
    - &kill {at: 10s, duration: 10s, kind: kill, role: controller, all: true}
    - {<<: *kill, role: frontend}
    - {<<: *kill, role: gateway}

windows:
  - {name: before, start: 0s, end: 9s}
  - {name: recovering, start: 20s, end: 80s}
  - {name: recovered, start: 80s, end: 100s, probes: 1300}
