# A forwarded rule was not valid in a request

**Found** by a model testing the core. A controller without the shard returned `"ports": []`, which a write refuses.

**Cause.** The JSON codec recognized rules by their Go type, and a forwarded response is a dynamic message.

**Fix.** It uses the message's descriptor.

**Tests.** `TestForwardedAPI/RuleInJSON`.

**Cost.** None.
