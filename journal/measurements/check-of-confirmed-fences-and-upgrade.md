# Check of confirmed fences and of the upgrade to feature version 5

A tester who wrote none of the code listed the promises below, and checked them on running processes. Each process had its own network namespace, and
faults were signals, nftables rules and changed directories. Suspicious cases were repeated with 563cfc69, the previous release.

## What held

| Promise | Test | Result |
|---|---|---|
| No acknowledged write is lost; reads, retries, waits and audit records agree with one order | Recorded histories, replayed by an independent model. 3 controllers: 18 kills, pauses, partitions, and empty, old and full disks. 7 controllers: 16 faults, with changes of membership. | No violation in 98,000 and 67,000 calls |
| Releases mix in any order, and go back until finalization | The same checker on a cluster of 563cfc69, whose controllers, frontends and gateways switched release at random. 5 controllers; 7 with a finalization under load. | No violation in 120,000 and 79,000 calls, once the new field `fence_unconfirmed: false` was ignored in the comparison of retried answers |
| Nothing of version 5 is saved before finalization | `new_name` and `expected_bound_version` as unary writes and dry runs at 5 new and 2 old controllers, and streamed at the new ones. Then `--stopped`, a backup and a restore with the new release, and a rollback. | All such writes were refused. 563cfc69 listed the same ports, tokens and audit records, and restored the new backup. |
| Unfinalized data is raised to version 4 | Data of a2b6ac0 with 3 and 7 controllers, then a rollback and a restore. Data of c72763b and a2b6ac0 restored without audit stores. | Held, but see find 3. The audit log said that it was incomplete, as under 563cfc69. |
| No `in_force` while a fenced host forwards | Real agents with a direct flow between two guests. 12 fences, each during 3 random crashes, pauses or partitions of the agent, the frontends and the leader; after `in_force` the agent was killed and started without a network. Also a disk that fails writes. | No packet after `in_force` |
| A fence stays unconfirmed until the host or the operator says so | A restart of all servers, three restores in another order than the backups, a recovery, `host delete`, an empty agent disk, re-enrollment, an agent of 563cfc69. | Held |
| A backup has no port on a deleted host | 40 backups of 7 controllers and 30 shards, during 272 drains and deletions. Each was restored. | All succeeded. 167 ports were on hosts that were being drained, and none on a deleted one. |
| Shard 0's writes leave a leader without a quorum | `token revoke` and `host cordon`, sent to that leader first | 1.0 s and at most 0.7 s; the cordon took 5.1 s under 563cfc69 |
| No backup, certificate or change of membership without its audit line | The log on a full pipe, and on `/dev/full` | Refused there without effect, and served by the next controller |
| `status` lists refused peers, and only those | Two replacements of the CA; TCP, HTTP and TLS probes of a controller's ports; a revoked gateway | Only the gateway was listed, without gaps |

The split of the API server was compared with the previous release by string literals, constants, functions and test names. No lost behavior was found.

## Finds

| | Fault | In 563cfc69 | Test |
|---|---|---|---|
| 1 | Only the leader of shard 0 logged a fence's confirmation. Cut from all frontends and gateways, it kept its quorum, and the host blocked waits. A cut from the frontends alone hides this, because gateways relay. | No | `TestFenceIsConfirmedWhileTheSystemLeaderIsCutFromTheServers` |
| 2 | A controller that removed itself lost its quorum first, and answered with an unknown outcome (2 of 7 removals). | No | `TestControllerThatRemovesItselfOutlastsTheLossOfItsQuorum` |
| 3 | With one dead old controller, an unfinalized cluster refused all writes, and `cluster remove` never ended, because it needs a write. | No | `TestRemovalOfTheLastEarlierControllerRaisesAnUnfinalizedCluster` |
| 4 | As 1, for the hosts that have joined a new epoch. | Yes | `TestHostJoinsANewEpochWhileTheSystemLeaderIsCutFromTheServers` |
| 5 | A controller without any server named healthy gateways as pending if no host was, so the client asked no other. | Yes | `TestControllerThatIsCutFromTheServersLeavesAWaitToAnother` |
| 6 | A frontend that returned between two checks made a wait of 10 s report a pending host after 0.2 s. Seen once; the test forces that order. | Same code | `TestWaitReportsNoPendingHostBeforeItsDeadlineWhenAFrontendReturns` |
| 7 | The standby connection of a dead, fenced host blocked `certificate ca retire` until its timeout of 3 minutes. | Yes | `TestFencedHostWithAStandbyConnectionBlocksNoReplacementOfTheCA` |

All seven are fixed. The history checker then passed again with 5 controllers, 18 faults and 108,000 calls.

## What remains

- A fence from before finalization counts as confirmed afterwards. So does an unconfirmed fence after the restore of a backup from before finalization,
  although the directory of `--revocations-from` has the bit. Both gave `in_force` while the isolated host forwarded. Version 4 cannot store the bit, and raising
  the version in the restore would rule out a return to the previous release.
- A fenced host that is cut off while a new CA is activated did not confirm when it returned, and needs `--stopped`.
- If a client's deadline ends an attempt, its error says only that, and not why the earlier attempts failed, such as a blocked log.

## A wrong start

The first runs pinged 50 times a second, and their flows were not direct. An isolated host then delivers nothing even without a fence, so "no packet
after `in_force`" proved nothing. The runs for that promise were repeated with a flow that `flow list` showed, and with isolated hosts seen to forward.
