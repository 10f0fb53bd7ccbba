# A forwarded call lost its error

**Found** by a model testing the core. With over five controllers, every refusal of a forwarded streamed write was `unavailable` with an unknown outcome.
Running the API's tests through a controller without the shard then showed that an invalid page token of `ListTenants` was `unavailable` too.

**Cause.** The forwarder converted the replica's failure to an error and back, and the second conversion took it for a transport failure. Queries between
controllers carry no code.

**Fix.** The failure is passed on as it is, and the page token is checked locally. A failure to connect is now not saved, so the next replica is tried.

**Tests.** `TestForwardedAPI` and `TestForwardedHostToken` run the existing tests with the Go client. That client follows leaders, so it trusts only a relay's
certificate. An HTTP proxy did not work as that relay: it lost responses that precede the end of a request.

**Cost.** None.
