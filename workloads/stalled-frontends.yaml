# Two of twelve frontends lose half of their time in irregular stalls, as on machines with busy neighbors. Read in_force_ms,
# also for the largest tenant, and host_move_count. Use --scale 0.01 on 4 cores, or 0.1 on 32.
extends: gray-control.yaml
name: stalled-frontends

cluster: {controllers: 3, frontends: 12, gateways: 4}
faults:
  timed:
    - {at: 331ms, duration: 730ms, kind: pause, role: frontend, index: 1}
    - {at: 1678ms, duration: 800ms, kind: pause, role: frontend, index: 1}
    - {at: 2909ms, duration: 330ms, kind: pause, role: frontend, index: 1}
    - {at: 3796ms, duration: 570ms, kind: pause, role: frontend, index: 1}
    - {at: 4656ms, duration: 930ms, kind: pause, role: frontend, index: 1}
    - {at: 6464ms, duration: 1340ms, kind: pause, role: frontend, index: 1}
    - {at: 8403ms, duration: 420ms, kind: pause, role: frontend, index: 1}
    - {at: 9055ms, duration: 520ms, kind: pause, role: frontend, index: 1}
    - {at: 10473ms, duration: 160ms, kind: pause, role: frontend, index: 1}
    - {at: 11322ms, duration: 260ms, kind: pause, role: frontend, index: 1}
    - {at: 11736ms, duration: 590ms, kind: pause, role: frontend, index: 1}
    - {at: 12729ms, duration: 520ms, kind: pause, role: frontend, index: 1}
    - {at: 13349ms, duration: 60ms, kind: pause, role: frontend, index: 1}
    - {at: 13530ms, duration: 340ms, kind: pause, role: frontend, index: 1}
    - {at: 14040ms, duration: 300ms, kind: pause, role: frontend, index: 1}
    - {at: 14827ms, duration: 330ms, kind: pause, role: frontend, index: 1}
    - {at: 15953ms, duration: 300ms, kind: pause, role: frontend, index: 1}
    - {at: 16392ms, duration: 120ms, kind: pause, role: frontend, index: 1}
    - {at: 16943ms, duration: 740ms, kind: pause, role: frontend, index: 1}
    - {at: 17862ms, duration: 470ms, kind: pause, role: frontend, index: 1}
    - {at: 18490ms, duration: 520ms, kind: pause, role: frontend, index: 1}
    - {at: 347ms, duration: 460ms, kind: pause, role: frontend, index: 5}
    - {at: 1564ms, duration: 530ms, kind: pause, role: frontend, index: 5}
    - {at: 3050ms, duration: 250ms, kind: pause, role: frontend, index: 5}
    - {at: 3785ms, duration: 150ms, kind: pause, role: frontend, index: 5}
    - {at: 5028ms, duration: 200ms, kind: pause, role: frontend, index: 5}
    - {at: 5480ms, duration: 160ms, kind: pause, role: frontend, index: 5}
    - {at: 6312ms, duration: 410ms, kind: pause, role: frontend, index: 5}
    - {at: 7222ms, duration: 580ms, kind: pause, role: frontend, index: 5}
    - {at: 8252ms, duration: 1410ms, kind: pause, role: frontend, index: 5}
    - {at: 10449ms, duration: 870ms, kind: pause, role: frontend, index: 5}
    - {at: 11779ms, duration: 240ms, kind: pause, role: frontend, index: 5}
    - {at: 12439ms, duration: 200ms, kind: pause, role: frontend, index: 5}
    - {at: 13073ms, duration: 470ms, kind: pause, role: frontend, index: 5}
    - {at: 13667ms, duration: 360ms, kind: pause, role: frontend, index: 5}
    - {at: 14746ms, duration: 490ms, kind: pause, role: frontend, index: 5}
    - {at: 15751ms, duration: 810ms, kind: pause, role: frontend, index: 5}
    - {at: 17029ms, duration: 220ms, kind: pause, role: frontend, index: 5}
    - {at: 17510ms, duration: 270ms, kind: pause, role: frontend, index: 5}
    - {at: 18135ms, duration: 1500ms, kind: pause, role: frontend, index: 5}
