# A flood to a host's 257th port stalled its updates

**Found by** a model testing the packet path. Every wait of another tenant on that host timed out.

**Cause.** Ports beyond 256 share the main socket. Before each update the agent delivered up to 256 batches from it, and a guest's firewall makes each delivery slow.

**Fix.** The drain ends after 20 ms, once it has handled 1,024 datagrams.

**Test.** `TestFloodOfTheMainSocketDoesNotStallUpdates`.

**A first version** had only the time limit. A pause of the process would then have ended the drain of a short queue.

**Cost.** Packets that remain queued are returned to a gateway if the update raises their tenant's version.
