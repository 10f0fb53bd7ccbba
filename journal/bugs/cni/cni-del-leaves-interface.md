# CNI `DEL` left an interface after the agent's crash

Found by a model testing the clients. Every later `ADD` failed with "already exists".

**Cause.** The plugin knows its interface by an alias that it sets after the agent's answer.

**Fix.** An interface without an alias that has the port's MAC is the port's too.

**Test.** `TestCNIPluginMatchesTheInterface/DELRemovesTheInterfaceOfAnInterruptedADD`.

**Cost.** None.
