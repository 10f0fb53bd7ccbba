# A link flap during `port attach` can be missed

**Found by** a model testing real guests. Of 315 namespaces that flapped their links while they were attached, 10 stayed without their IPv6 address and IPv4 default route until the next flap. a2b6ac0 restores nothing after any flap.

**Cause.** `Socket.Poll` takes a carrier count of 0 for an unknown one. If the link has had no carrier when the socket opens, the next poll ignores all flaps since then.

**Not fixed.** A build without that condition failed for none of 323 namespaces. It also configures every attachment a second time, which was not tested further.
`TestKnownIssueFlapIsMissedIfTheLinkHadNoCarrierAtTheAttachment` is expected to fail.
