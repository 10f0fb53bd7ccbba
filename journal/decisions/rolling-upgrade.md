# Rolling upgrades and finalization

## Problem

The upgrade from 4feb2a7 paused changes for 26 s with four servers, and could not be undone: the leader of shard 0 raised the
feature version 5 s after the last server had restarted. Nothing showed a daemon's release, and an agent of 4feb2a7 reported
versions whose rate limits it ignored.

## Decisions

- **An operator raises the version.** A timer cannot know that nobody will roll back. `FinalizeUpgrade` replaces the timer and its two constants.
- **A refused finalization is not logged.** Other refusals are, so that a retry gets the same answer. This one would carry the new version.
- **Connected old agents block it; disconnected hosts do not.** A large fleet always has dead hosts, and frontends serve the previous
  release's agents at either version, because this release adds no field that hosts enforce. A release that adds one must hold back
  the versions of those hosts, by the feature version in their Hello.
- **Agents of 4feb2a7 are refused.** The alternative was a gate on each field and on each certificate step. A refused host is
  disconnected, so every wait and every step already names it. The frontend's special cases for them went away, as did the listener
  that only counted servers of that release.

## Evidence

`TestRollingUpgradeAndRollback` builds c72763b from the history, and replaces each of 9 processes three times (up, back, up) under the
checker. At its first run, on 5 shared cores, the slowest change took 0.43 s around a controller, 0.03 s around a gateway and 0.61 s around a frontend.

Reading the users of the feature version found a command without one, which saves a controller's certificate policy after a restore.
Every replica stopped on it.

With the releases set to 4feb2a7 and c72763b, the test fails at the third controller, after which no change takes effect.

The packages were also run under systemd 252, in nine containers on one core: three controllers, and two each of frontends, gateways and agents. The changelog's commands
upgraded all from c72763b, took all back, upgraded them again and finalized. The slowest write with `--wait` took 0.93 s. A ping between two guests every 2 ms lost
packets only while one of their agents restarted, 14 to 17 each time. The gateway's unit ran with `--xdp-interface` at an MTU of 9,000, and podman 4.3.1 with the documented CNI configuration.
