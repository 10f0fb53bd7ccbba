# `mtu_too_small` stayed for ten minutes after the repair

A model testing the packet path lowered a router's MTU and raised it again. The host's kernel had learned the path MTU from an ICMP error, and keeps it for 600 s.
The agent sent no full-size request during that time, because a fragmented one would pass the check.

It now sends that request from a temporary socket with `IP_PMTUDISC_PROBE`. That mode also ignores an MTU that is configured on a route, which is a real fault, so the agent
looks the route up first. Setting the mode on the packet sockets was rejected: fragments are what keeps traffic flowing during the fault.

The tests are `TestMTUFaultClearsWhileTheKernelKeepsThePathMTU` and `TestMTUProbeIgnoresOnlyALearnedPathMTU`. The kernel still fragments until its entry expires, and a second fault
in that time is found only by the routine checks. A check costs a few more system calls while the path MTU is small.
