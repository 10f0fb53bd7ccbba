# The server list, and restarts that undo no wait

A wait that ends without every host's report relies on the servers: no gateway or frontend may decide at an earlier version afterwards. Servers keep no
state on disk and load from any source, so a restart could undo that. And the wait must know all servers, including one that no controller hears.

Shard 0 lists them. A host that has acknowledged the **baseline**, the last entry that removed a server or lost a frontend's sessions, uses only listed
servers and has no unknown rule. A baseline untracks every dead host, which then blocks its tenants, so the second goal was to make baselines rare.

## Restarts

| Option | Assessment |
|---|---|
| Always read linearizably at a start | Safe. No server could restart during an outage of the controllers, which release 4 allows. |
| Save each published position | An fsync in every wait, and an old disk undoes it. |
| Save a limit after 1 s without a quorum; otherwise the limit is infinite | The first design. A server that crashes together with the quorum cannot return, which `TestGatewaysRestartFromEachOther` requires. The model finds a false `in_force` when a disk image from one outage returns in another (`MUTATION_SAVED_LIMIT`). Catching up with every peer that answers does not close that: a stale controller is enough. |
| Let publications expire, and delay each start by that time | No disk, but safety would depend on clocks that a suspended VM stops. |
| Start from a running, listed peer (a peer barrier) | Chosen. No position is saved, so an old disk holds none. |

The peer has published everything that a finished wait relied on. Three races needed more, and each has a mutation in `spec/servers.pml`:

1. The old process published p and crashed. The new one copied a peer that lacked p, and the peer then published p. So the peer's publications stop
   counting until shard 0 has recorded its count of barriers.
2. After that entry the old publication counted again. So every server must confirm the current list, which a dead process cannot. This also covers a peer
   that crashes and forgets its count.
3. A removed peer that does not know it is behind the waits. So a server saves each removal before it confirms the list: one fsync per removal.

What remains needs an old credentials directory, no quorum, and a removed server that still runs in the same partition. The model shows that any two of the three are
harmless. A lease on the peer would close it, but would end restarts 5 minutes into an outage. [Removal stamps](../bugs/waits/rolled-back-server-starts-from-a-removed-peer.md) have since closed it.

The cost against the saved limit: if all frontends and gateways are down at once, a controller without a quorum cannot bring them back. The cost of a
start with a quorum is one log entry and one read. Requests that arrive within 20 ms share an entry, and a list change is a delta: the whole list in each
change would have been an estimated 0.8 GB of feed for 300 servers that start one by one.

After `fathom dev kill` of 30 frontends and 30 gateways on three shared cores, `fathom dev start` had them all ready after:

| Build | Seconds, by run |
|---|---|
| Release 4 | 3.5, 4.2, 3.6, 4.2, 3.9, 4.3 |
| One read had to find all 31 shards current | 5.8, 7.2 |
| Reads of shards add up, and a peer is asked only after 1 s without any quorum | 3.8, 4.7 |
| The same, not counting the time to load the replica (current) | 6.2, 4.3, 5.9 |

The noise is as large as the differences. About 50 of the 60 servers still used a peer, probably because the starved controllers offered no current shard. 300 real servers have not
been started; `TestServersThatStartTogetherShareOneEntry` covers only their log entries.

## Fewer baselines

| Change | What it gains by itself |
|---|---|
| A gateway's new process makes no baseline | Crashes and restarts of gateways untrack nobody. |
| A graceful stop is recorded | A stopped gateway blocks no wait, and its removal untracks nobody. |
| A frontend hands its sessions to its next process | A rolling restart of the frontends untracks nobody. Before, every upgrade would have. |

A stop is only a claim about the past, because the server may since have started from a peer without telling shard 0. My first rule voided all stops when
such a start was reported. That is too late for an entry that has already relied on a stop: a handover, or the deletion of a stopped gateway. Such an entry now stays
unconfirmed until all servers have seen it, and a possible peer start in that window makes the baseline after all.

The handover first carried only direct rules. Ports that change between the two processes are then missed, and a wait would claim them for a dead host. It now
carries a digest of each port. The file is used only if the list has its process as stopped, so an old image costs a baseline and nothing else.

A frontend's crash still makes a baseline: any dead host may have returned, taken a rule there and died again. Avoiding that needs the owner of each session in
shard 0, which would make offload depend on a quorum.

## Session numbers

A number from the host's disk and clock can fall, and the controller would then take an old session for the latest. `spec/in_force.pml` has numbers that restart with
each agent process. They are compared only within a process, and across processes by positions that follow a linearizable read. Sessions that neither orders are united.

## Retiring a slow server

A slow gateway could record a stop without exiting, and come back as a new process. The model covers that, as a stop and a restart. A frontend cannot: it alone follows
the ports of the hosts that died there, and at 0.1% dead hosts every frontend has some. Retirement takes two log entries and drops packets, so it suits a machine that is slow for minutes, and not
the stalls of up to a second that make the tail of a large fleet. It is not built.

## Uplinks

A removal relies on the hosts' pools, but packets from the outside reach an uplink without any pool. A removed uplink that still runs would deliver them, at its old
version, to a host that is cut off too. So the rule is off while an enrolled uplink is not listed. Making hosts check each packet's sender against their pool would
keep the rule on, but would drop packets whenever a pool is behind.

## Evidence

`TestServerHistories` drives the production list, listing, frontends and gateways through scripted faults with random timing and omissions, and catches each of 26 removed
conditions. Its first form caught 16, because its flows were offloaded and a direct rule between two hosts that are cut off blocks every wait.
It found a bug that the model lacked: a linearizable read that began on a replica from before the list verified a process that was not listed yet.

`spec/check.sh` takes 100 s of CPU time for the two models, and `--full` searches up to 33 million states. They omit epochs, changes of address and batches of requests.
