# One tenant's traces made another's say `unknown`

**Found** by a model testing the limits, once. It repeated with 200 concurrent traces of a tenant with 50,000 ports on one host: all 7 traces of another tenant,
on another host, named a healthy host as unreachable.

**Cause.** For each end of a trace, the frontend sorted and encoded all of the host's ports. That ran outside the scheduler, in the queue through which hosts'
acknowledgements arrive, and those missed their timeout of 300 ms.

**Fix.** A trace asks for one tenant and one port, and every description of a host is a scheduled job of the asking tenant or the operator. The same run then
had 21 right answers of 21.

**Test.** `TestTracesCoverOnePortAndShareTheLoopByTenant`.

**Cost.** None measured.
