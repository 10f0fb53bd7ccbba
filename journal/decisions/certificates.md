# Renewal, revocation and replacing the CA

Certificates expired after a year with no renewal and no log entry, and only a host could be excluded.

| Question | Options | Choice |
|---|---|---|
| How does the policy reach 200,000 hosts? | Polling; a new slice part; a field of the packet key set | The key set. Hosts already save and acknowledge it, so the query that gates a key rotation also gates each CA step. |
| How is a certificate renewed? | A message in the session and in the feed link; the public API; one small protocol on the existing listeners | The small protocol, selected by ALPN. It is written once for all roles, and hosts need no route to a controller. |
| What does a revocation name? | A serial number; an issue time; a policy version | The policy version, which a renewal copies. With a serial number or a time, a controller that has not yet seen the revocation could renew the certificate out of it. |
| How does a controller know the hosts' certificates? | Reports; the certificate of each open session | The session's. A host reconnects once after a renewal, which is about two handshakes a year. |

The first version of the policy was unsigned. A review found that a compromised frontend could then make its hosts trust another CA for good.

Cross-signing the new CA would have spared API clients an update, but the released CA certificate has a path length of zero.

The new CA's key travels in the Raft log. That is safe for a planned replacement, and not against someone who has the old key and can reach the
controllers' ports. Distributing it by hand would close that gap, at the cost of a manual step on every controller.

No alternative was measured: none of this is on a critical path.
