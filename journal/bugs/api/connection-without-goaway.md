# A write beside a long wait was aborted

**Found** by a model testing the core. An HTTP/2 connection that carried only a wait got no GOAWAY, and a write on it after 55 s was refused as a delayed copy.

**Cause.** `net/http` sends GOAWAY only with a response's headers, or for a whole server.

**Fix.** Each connection has its own `http.Server`, which is shut down gracefully after 15 s. For HTTP/1.1 that happens after 30 s, because closing an idle
connection races with its next request.

**Tests.** `TestAgeOfAForwardedRequestIsThatOfItsOlderConnection`.

**Cost.** A goroutine and two timers for each connection.
