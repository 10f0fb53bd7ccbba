# How diagnostics learn a host's session and paths

## The session

An agent that was cut from all frontends said for minutes that it was synchronized and ready. It did notice the silence, but it keeps a silent connection
until it has another, and its status called every open connection a session.

Closing the connection was rejected: after a pause of all frontends, every host would then need a handshake. A keepalive was rejected because it adds traffic
per host and finds nothing new. The status now reads the existing failure detector: the session is down once a probe is unanswered and the heartbeat's timeout has passed.

## The path of a flow

`trace` called a flow direct as soon as the frontend had a rule for it. Only the source's host knows whether the peer has confirmed the path.

| Option | Result |
|---|---|
| A report for each change | One more message per offload and host. As a new kind of flow report, an earlier frontend would take it for a request to offload. |
| A field in the periodic report of a rule | Up to 1 s late, and an idle rule is not reported |
| Changes wait for any other report, for up to 1 s | Chosen. `trace` and `host get` already make a round trip to the host, whose acknowledgement carries them. |

Two states were not enough. The receiver of a one-way stream sends nothing, so its confirmation expires, and it would have made a direct flow look as if it
used the gateways. It reports `idle`. An agent or frontend before feature version 5 reports nothing, and the path is then `unknown`. Inferring it from
the rule's age or rate would repeat the error.
