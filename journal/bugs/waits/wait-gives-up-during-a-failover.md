# Waits gave up while healthy hosts were leaving a silent zone

**Found** by a model, with 3,000 hosts, a paused zone, and one of six simulators stopped for half of the time in stalls of up to 3 s. 30 of 1,245 waits answered without `in_force`, about 3 s after the fault
and before their timeout of 5 s. At 200,000 hosts, the last hosts have left a silent zone after 2.2 to 6 s.

**Cause.** A wait ends once all pending hosts have been disconnected for 2 s. The hosts of a frontend counted as disconnected after 1 s of its silence, although nothing had shown that.
A healthy host may take 2.3 s before it dials another frontend, and then lose a handshake's timeout of 3 s.

**Fix.** They count as connected for the first 4 s of that silence. No wait of the same run failed then.

**Test.** `TestHostsOfASilentFrontendCountAsConnectedDuringTheirFailover`.

**Cost.** If a host fails together with its frontend, a wait that needs it answers up to 3 s later, in the first 6 s.
