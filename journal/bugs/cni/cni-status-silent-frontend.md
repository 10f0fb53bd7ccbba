# CNI `STATUS` missed silent frontends

Found by a model testing the clients. It succeeded while both frontends were paused and every `ADD` failed.

**Cause.** An agent keeps a silent session until it has another.

**Fix.** The agent's status has `frontend_unresponsive`, for a silent or stale frontend.

**Test.** The end of `TestCNIPluginMatchesTheInterface`.

**Cost.** None.
