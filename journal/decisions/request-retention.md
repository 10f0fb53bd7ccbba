# Delayed requests and the size of their records

A write was held on an open connection, retried elsewhere, and undone. After 110 s of other writes its record was gone, and the held copy
created the deleted rule again. `curl` sends no time stamp, so the controller must bound a request's age by itself.

| Option | Assessment |
|---|---|
| Keep every key | 7 GB a day at 5,000 writes/s. |
| A deadline from the client | Does not protect `curl`, and depends on the client's clock. |
| Close a connection that misses pings | A paused controller reads the request before its timers fire, and HTTP/1.1 has no ping. |
| Date each request by the last acknowledged HTTP/2 ping | Exact and invisible, but `net/http` does not expose pings. Not built. |
| Date it by its connection, and renew connections | Chosen. It costs a handshake every 15 s, and streams end after 45 s. |

The state machine makes the check, so delays inside and between controllers count too. It refuses only if a record can really be gone.
Retention grew from 62 s to 112 s: the retry window, plus the longest delay that is never refused.

## Size

A 20 kB write of 1,000 priority updates has 1.6 MB of results, and the results had no byte limit. A limit on the rate of bytes alone would hold a tenant
to about 3,500 small writes/s, far below its quota. So beyond 24 MiB a tenant's records keep only the outcome and the version, 37 bytes. The latest 8 MiB
of full results stay beside them, because nearly all retries come within seconds.
