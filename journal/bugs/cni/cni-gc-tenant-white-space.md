# CNI `GC` skipped a tenant written with white space

Found by a model testing the packet path. With `"tenant": "acme "`, `ADD` worked and `GC` deleted nothing.

**Cause.** `GC` compared the configured text with the cluster's name.

**Fix.** The configuration's tenant is trimmed. The host is not, because existing port names derive from its text.

**Test.** `TestConfigTrimsTheTenant`.

**Cost.** None.
