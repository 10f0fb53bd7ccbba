# Journal

Each page records one decision, measurement or bug as it was at the time, failures included. The manual in [docs](../docs) describes
today's product. `go test ./test/manual -update` writes this index from the pages' titles.

## decisions

- [Which station of a guest has an address](decisions/address-ownership.md)
- [Sharing a controller between tenants](decisions/admission-control.md)
- [AF_XDP, and the comparison with Open vSwitch](decisions/af-xdp.md)
- [Ports that their agent does not support](decisions/agent-abilities.md)
- [The cost of a simulated host](decisions/agent-runtime.md)
- [Saving a host's state](decisions/agent-store.md)
- [Why this architecture](decisions/architecture.md)
- [The audit log after a restore or recovery](decisions/audit-after-restore.md)
- [The audit line precedes the action](decisions/audit-line-before-action.md)
- [Where audit records are kept](decisions/audit-store.md)
- [The health of backends](decisions/backend-health.md)
- [A backup checks its references instead of avoiding deletions](decisions/backup-reference-check.md)
- [Which samples a run is judged by](decisions/benchmark-verdict.md)
- [Renewal, revocation and replacing the CA](decisions/certificates.md)
- [Generating 150,000 changes a second](decisions/change-generator.md)
- [80,000 changes per second on one machine](decisions/change-rate.md)
- [The history format and the checker](decisions/checker.md)
- [Checking an `in_force` that needs no host's report](decisions/checking-in-force.md)
- [Checking public addresses, NAT and DNS under faults](decisions/checking-the-outside.md)
- [The start of all servers at once](decisions/cold-start.md)
- [An entry is one connection](decisions/connection-identity.md)
- [Connection tracking](decisions/connection-tracking.md)
- [Controllers did not level off in the soak](decisions/controller-growth.md)
- [A controller's memory and the cost of applying a write](decisions/controller-memory.md)
- [Containing a panic on a controller](decisions/controller-panics.md)
- [The cost of a write](decisions/controller-write-path.md)
- [Terraform, `fathom apply` and CNI beside failures and other writers](decisions/declarative-tools.md)
- [The default rule's remote addresses](decisions/default-rule.md)
- [The peers of a detour](decisions/detour-peers.md)
- [A resumed process overflowed its own device](decisions/device-backpressure.md)
- [The resolver in the agent](decisions/dns-resolver.md)
- [Time limits for the checker's exemptions](decisions/exemption-limits.md)
- [Keeping replicas of different builds equal](decisions/feature-version.md)
- [Where a frontend or gateway takes the feed from](decisions/feed-sources.md)
- [Feed batching and fan-out](decisions/feed.md)
- [A wait counts a fenced host until it confirms](decisions/fence-confirmation.md)
- [The first stalls of a slow machine](decisions/first-stalls.md)
- [The full fleet with tenant isolation, failover and shard placement](decisions/fleet-limits.md)
- [Forwarding needed an undocumented port](decisions/forwarding-port.md)
- [Frontend failover](decisions/frontend-failover.md)
- [Event loops, tenant budgets and narrowed direct rules](decisions/frontend-loops.md)
- [How a frontend does without silent registrars](decisions/frontend-without-registrars.md)
- [Losing a zone of frontends that are half full](decisions/full-frontends.md)
- [Offload time, memory and gateway CPU against release 4](decisions/gate-regressions.md)
- [Fairness in an overloaded gateway](decisions/gateway-fair-queueing.md)
- [A gateway's traffic without tenants](decisions/gateway-idle-traffic.md)
- [The gateway's packet path](decisions/gateway-packet-path.md)
- [Group ticks](decisions/group-ticks.md)
- [Attaching real guests](decisions/guest-attachment.md)
- [Connections stalled after a move between hosts without a direct path](decisions/handoff-through-gateway.md)
- [The harness at the size of a region](decisions/harness-at-region-scale.md)
- [Keeping a guest's frames from the host's stack](decisions/host-isolation.md)
- [When a host changes its frontend](decisions/host-reconnection.md)
- [IDs that no loss of disks reissues](decisions/id-counters.md)
- [In force without every host's report](decisions/in-force-rule.md)
- [Which known issues are limits](decisions/known-limits.md)
- [Connections whose entries are late or lost](decisions/late-handoffs.md)
- [Leaders follow stalls and load](decisions/leader-placement.md)
- [Leaders follow the transit time](decisions/leader-transit.md)
- [Library contracts](decisions/library-contracts.md)
- [Traffic does not grow with a link's delay](decisions/link-delay.md)
- [When a link is replaced](decisions/link-failover.md)
- [How a host checks its next hops](decisions/liveness.md)
- [The state of load balancers, and how the checker judges them](decisions/load-balancer-state.md)
- [The packet path of load balancers](decisions/load-balancers.md)
- [Raft's batches are repeated as datagrams](decisions/lossy-controllers.md)
- [Connections whose entries are lost](decisions/lost-connection-entries.md)
- [The gateway pool is soft state](decisions/membership.md)
- [No gateway is suspended](decisions/no-gateway-suspension.md)
- [A gateway does not start from positions in shared memory yet](decisions/no-start-from-shared-memory.md)
- [The offload policy](decisions/offload-policy.md)
- [Writing only at feature version 4 or later](decisions/oldest-supported-feature-version.md)
- [The second packet format](decisions/packet-format-2.md)
- [Packet format and authentication](decisions/packet-format.md)
- [Containing a bad record or packet in frontends and gateways](decisions/panic-containment.md)
- [The names of ports in the gateways](decisions/port-names.md)
- [A renamed port keeps its position in a list](decisions/port-rename-and-page-tokens.md)
- [One rule for a port's wait](decisions/port-wait-rule.md)
- [Public addresses and NAT](decisions/public-addresses.md)
- [The election timeout](decisions/raft-elections.md)
- [Packets between controllers](decisions/raft-packets.md)
- [Storing the Raft logs](decisions/raft-storage.md)
- [The reconnect storm, and what a loaded frontend does first](decisions/reconnect-storm.md)
- [Which tests fail on the second release](decisions/regression-tests.md)
- [A model of the replica rejoin protocol](decisions/rejoin.md)
- [Memory layout of the replica](decisions/replica-layout.md)
- [How diagnostics learn a host's session and paths](decisions/reported-state-of-hosts.md)
- [Delayed requests and the size of their records](decisions/request-retention.md)
- [A resource kind as a registered unit](decisions/resource-kinds.md)
- [An abandoned restore cannot start](decisions/restore-marker.md)
- [Rolling upgrades and finalization](decisions/rolling-upgrade.md)
- [Firewall rule lookup](decisions/rule-lookup.md)
- [A saturated machine gets fewer messages](decisions/saturated-hosts.md)
- [Scenario tests](decisions/scenario-tests.md)
- [The cost of waking up](decisions/scheduler-wake-ups.md)
- [A link's delay adds no traffic between servers](decisions/server-link-traffic.md)
- [The server list, and restarts that undo no wait](decisions/server-list.md)
- [Which short sessions make a host back off](decisions/session-backoff.md)
- [How version messages travel](decisions/session-transport.md)
- [Waits on settled positions](decisions/settled-positions.md)
- [Placing shards](decisions/shard-placement.md)
- [Host moves under a shared overload](decisions/shared-overload.md)
- [Fewer, fuller rounds](decisions/shared-rounds.md)
- [Deterministic simulation](decisions/simulation.md)
- [Slow frontends and slow hosts](decisions/slow-frontends.md)
- [Avoiding a gateway that keeps stalling](decisions/slow-gateways.md)
- [Keeping leaders off a slow controller](decisions/slow-leaders.md)
- [A leader that works stays](decisions/stable-leaders.md)
- [Uplinks that are behind](decisions/stale-uplinks.md)
- [Telling a stall from an overload](decisions/stalls-and-overload.md)
- [Hints from the standby frontend, and rarer ticks](decisions/standby-hints.md)
- [TCP windows](decisions/tcp-windows.md)
- [Terraform updates ports in place, and validates no whole plan](decisions/terraform-updates-in-place.md)
- [Token revocation](decisions/token-revocation.md)
- [Naming underlay faults](decisions/underlay-faults.md)
- [A write that no voter records has an unknown outcome](decisions/unrecorded-writes.md)
- [The version interval](decisions/version-interval.md)
- [Waits in a silent zone](decisions/waits-in-a-silent-zone.md)
- [Many waits of one large tenant](decisions/waits-of-large-tenants.md)
- [Waits past stalled servers](decisions/waits-past-stalled-servers.md)
- [Keeping former configurations from serving](decisions/witnesses.md)
- [The collapse under overload was in the client](decisions/write-collapse.md)
- [One limit on writes](decisions/write-limit.md)
- [Validating and allocating on the controller](decisions/write-validation.md)
- [AF_XDP lost packets on an interface with fewer transmit than receive queues](decisions/xdp-transmit-queues.md)
- [From a zone's silence to the first saved write](decisions/zone-failover.md)

## measurements

- [The baseline](measurements/baseline.md)
- [Every call on a large tenant and in a large cluster](measurements/calls-at-the-target.md)
- [Tests that fail by chance on a machine that loses CPU time](measurements/chance-failures.md)
- [The last independent check and gate of feature version 5](measurements/check-before-release-5.md)
- [An independent check of the clients at feature version 5](measurements/check-of-clients.md)
- [Check of confirmed fences and of the upgrade to feature version 5](measurements/check-of-confirmed-fences-and-upgrade.md)
- [Check of guests and sessions](measurements/check-of-guests-and-sessions.md)
- [Independent check of hints, slow frontends and the in-force rule](measurements/check-of-hints.md)
- [An independent check of public addresses and NAT](measurements/check-of-public-addresses.md)
- [An independent check of restores, acknowledgements and the audit log](measurements/check-of-restores.md)
- [An independent check of waits, the write path and the upgrade](measurements/check-of-waits-and-writes.md)
- [An independent check of waits with real guests, of overload, and of the upgrade](measurements/check-of-waits-with-real-guests.md)
- [Checks that could not see a bug](measurements/checks-that-missed-bugs.md)
- [What connection tracking costs since release 5](measurements/connection-tracking-cost.md)
- [What the restructuring and the fixes of feature version 5 cost](measurements/cost-of-version-5.md)
- [Measurements that were not repeated](measurements/earlier-measurements.md)
- [Failures without a reproduction](measurements/failures-without-a-reproduction.md)
- [What the fault workloads found](measurements/fault-tests.md)
- [Final check](measurements/final-check.md)
- [The full fleet with ticks and shared rounds](measurements/fleet-with-ticks.md)
- [A frontend at 50,000 changes/s](measurements/frontend-cost.md)
- [The gate after registrars, suspensions, DNS and load balancers](measurements/gate-of-registrars-and-services.md)
- [The gate after the rule on delay and the new write limit](measurements/gate-of-slow-links-and-stalls.md)
- [The gate after the new wait rule, hints and write path](measurements/gate-of-waits-and-hints.md)
- [The gate after the deletion of suspension](measurements/gate-without-suspension.md)
- [Liveness checks must not sustain congestion](measurements/gateway-congestion.md)
- [A gateway's CPU time far below capacity](measurements/gateway-cpu.md)
- [TCP throughput of real guests](measurements/guest-throughput.md)
- [Searching for tenants that slow the others](measurements/heavy-tenant-search.md)
- [Following the bottleneck at high change rates](measurements/high-change-rate.md)
- [Independent check after shard placement and the new firewall](measurements/independent-check.md)
- [Three lossy controllers delay changes](measurements/lossy-controllers.md)
- [Two kinds of violations in the overload runs](measurements/overload-violations.md)
- [Comparison with OVN](measurements/ovn-comparison.md)
- [The packets of the full fleet](measurements/packets-of-the-fleet.md)
- [Runs on real machines](measurements/real-machines.md)
- [Refused writes and dry runs did not pay for their time](measurements/refused-write-cost.md)
- [A review of the limits that were called impossible](measurements/review-of-impossible-limits.md)
- [A review of the checks of load balancers](measurements/review-of-the-balancer-checks.md)
- [A second check of feature version 5](measurements/second-check-of-version-5.md)
- [Load balancers, public addresses and DNS under faults](measurements/services-under-faults.md)
- [A soak of version 5](measurements/soak-of-version-5.md)
- [Controllers that lack CPU time](measurements/starved-controllers.md)
- [Starved frontends against release 5](measurements/starved-frontends-against-release-5.md)
- [Independent check after group ticks, standby connections and witnesses](measurements/third-independent-check.md)
- [Traffic against a link's delay](measurements/traffic-against-delay.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## bugs/api

- [A follower that caught up refused writes as an overload](bugs/api/authentication-reports-a-backlog-as-overload.md)
- [Many revocations starved other tenants' writes](bugs/api/barriers-starve-writes.md)
- [A blocked log stopped an agent's updates](bugs/api/blocked-log-stops-daemon.md)
- [One tenant's traces made another's say `unknown`](bugs/api/concurrent-traces-delay-other-tenants.md)
- [A write beside a long wait was aborted](bugs/api/connection-without-goaway.md)
- [Contained panics could block a controller](bugs/api/contained-panics-block-a-controller.md)
- [A cordon failed the boots of other hosts](bugs/api/cordon-fails-unrelated-writes.md)
- [Calls to remote shards failed at 400 ms round trips](bugs/api/cordon-fails-with-400-ms-round-trips.md)
- [Before finalization, many cordons starved writes](bugs/api/cordons-starve-writes.md)
- [`audit export` exceeded its own rate limit](bugs/api/export-exceeds-its-share.md)
- [A follower that was cut off from its leader held calls for 2 s](bugs/api/follower-without-its-leader-holds-calls.md)
- [A forwarded call lost its error](bugs/api/forwarded-errors.md)
- [A forwarded rule was not valid in a request](bugs/api/forwarded-rule-json.md)
- [A tenant token had at most 256 forwarded streamed writes](bugs/api/forwarded-stream-call-limit.md)
- [A first attempt was aborted when it was forwarded](bugs/api/forwarded-write-age.md)
- [The gRPC health service differed from `/readyz`](bugs/api/health-service-differs-from-readyz.md)
- [The list of known servers depended on wall clocks](bugs/api/known-servers-depend-on-clocks.md)
- [Lowering a write quota locked the tenant out](bugs/api/lowered-quota-lockout.md)
- [A public load balancer exposed every port by default](bugs/api/public-load-balancer-exposes-all-ports.md)
- [Each change of a write quota refilled its burst](bugs/api/quota-change-refills-burst.md)
- [A refusal showed a host token another host's port](bugs/api/refusal-names-foreign-port.md)
- [A refused write was saved by its retry](bugs/api/refused-write-saved-by-retry.md)
- [`host get` failed for a crowded host on some controllers](bugs/api/remote-answer-exceeds-its-limit.md)
- [A crowded host's ports could not be listed from another controller](bugs/api/remote-host-ports.md)
- [A renamed subnet was listed twice or never](bugs/api/renamed-subnet-listed-twice.md)
- [`cluster replace` removed a controller before refusing its successor](bugs/api/replace-removes-before-refusal.md)
- [`--max-replica-mib` admitted tag updates](bugs/api/replica-limit-admits-tags.md)
- [`--max-replica-mib` ignored DNS settings and addresses](bugs/api/replica-size-ignores-lists.md)
- [A new tenant could not use a request ID of its deleted namesake](bugs/api/request-id-of-deleted-tenant.md)
- [Another spelling of a request ID was another request](bugs/api/request-id-spelling.md)
- [A write with a new public address bound a port to a deleted host](bugs/api/reservation-hides-cordon.md)
- [A write's result could lack its host's name](bugs/api/result-lacks-host-name.md)
- [One tenant stalled its shard with writes that were charged as small ones](bugs/api/scans-escape-the-rate-limit.md)
- [One token's requests used another's share](bugs/api/shared-decoding-account.md)
- [Concurrent slow writes were admitted by their estimate](bugs/api/slow-writes-admitted-by-estimate.md)
- [`staleness_ms` ignored remote shards](bugs/api/staleness-ignores-remote-shards.md)
- [Writes were refused after a short stall](bugs/api/stall-refuses-writes.md)
- [Stalled TLS handshakes blocked a listener](bugs/api/stalled-handshakes.md)
- [Controllers refused calls that no other could have served](bugs/api/stalled-quorum-refuses-calls.md)
- [A steady reader of a large page was disconnected](bugs/api/steady-reader.md)
- [One write held its shard for half a second](bugs/api/subnet-write-scans-routes.md)
- [Tags could not be replaced at their limit](bugs/api/tags-at-their-limit.md)
- [Any tenant could empty an address pool for a day](bugs/api/tenant-empties-address-pool.md)
- [A trace called a host with a hung disk unreachable](bugs/api/trace-calls-stalled-host-unreachable.md)
- [`trace` had its own copy of the verdicts for load balancers and the outside](bugs/api/trace-has-its-own-verdicts.md)
- [`trace` ignored what the source's agent answers or drops](bugs/api/trace-ignores-the-source-agent.md)
- [`trace --protocol icmpv6` was refused for dual-stack ports](bugs/api/trace-refuses-icmpv6.md)
- [An undecodable call had no outcome, or a wrong one](bugs/api/undecodable-call-outcome.md)
- [One undecodable write ended its stream](bugs/api/undecodable-write-ends-stream.md)
- [Usage and latency lists needed a quorum](bugs/api/usage-without-quorum.md)
- [The write limit renewed itself, and took stalls for overload](bugs/api/write-limit-renews-itself.md)
- [A tenant above its write quota blocked the operator](bugs/api/write-quota-blocks-operator.md)

## bugs/audit

- [One timeout restarted the copy of a shard's audit records](bugs/audit/audit-copy-restarts-after-a-timeout.md)
- [The compaction at audit expiry stalls no write](bugs/audit/audit-expiry-stalls-no-write.md)
- [The export hid a gap after a second restore](bugs/audit/audit-gap-after-second-restore.md)
- [A tenant's audit list omitted writes after a step of the clock](bugs/audit/audit-list-after-clock-skew.md)
- [`audit list` did not say that records were missing](bugs/audit/audit-list-hides-incomplete.md)
- [An audit list by name included its tenant's deletion](bugs/audit/audit-list-overlaps-deletion.md)
- [The audit store's write-ahead logs filled a small disk](bugs/audit/audit-logs-fill-a-small-disk.md)
- [Audit losses from before the upgrade were never reported](bugs/audit/audit-losses-before-upgrade.md)
- [Overlapping audit gaps were reported as a loss](bugs/audit/audit-overlapping-gaps.md)
- [A start on a full disk discarded the audit store](bugs/audit/audit-store-discarded-on-full-disk.md)
- [A blocked log dropped audit records](bugs/audit/blocked-log-drops-audit-records.md)
- [A removal that outlasted its call was not logged](bugs/audit/controller-removal-has-no-audit-line.md)
- [A damaged audit file stopped the controller at every start](bugs/audit/damaged-audit-file.md)
- [A complete page of large audit records said `incomplete`](bugs/audit/large-audit-page-is-incomplete.md)
- [`--log-level warn` suppressed audit records](bugs/audit/log-level-suppresses-audit-records.md)
- [The restore of a backup of c72763b hid the loss of audit records](bugs/audit/old-backup-hides-audit-loss.md)
- [Heavy tenants could delete everybody's audit records](bugs/audit/one-tenant-fills-audit-store.md)
- [A discarded record looked saved after a restore by release 4](bugs/audit/record-before-the-lineage-looks-saved.md)
- [A recovery reported no loss of audit records](bugs/audit/recovery-hides-audit-loss.md)
- [A restore after a crash lost the last second of audit records](bugs/audit/restore-after-crash-loses-audit-records.md)
- [A restore added audit records of refused writes](bugs/audit/restore-audits-refused-writes.md)
- [A restore hid the loss of later audit records](bugs/audit/restore-hides-audit-loss.md)
- [After a restore, nothing identified the token of discarded writes](bugs/audit/restore-hides-token-of-records.md)
- [Audit records overwrote each other after a restore](bugs/audit/restore-overwrites-audit-records.md)
- [Audit records of tokens and enrollments had no request ID](bugs/audit/system-audit-records-lack-request-id.md)

## bugs/balancers

- [Load balancers chose backends that could not answer](bugs/balancers/choice-of-backends.md)
- [Held packets reached other backends seconds late](bugs/balancers/held-packets-reach-other-backends.md)
- [Gateways marked healthy hosts, or none](bugs/balancers/marks-under-overload.md)
- [A reply was lost while a backend was added again](bugs/balancers/reply-lost-while-a-backend-is-added-again.md)
- [A connection was reset when it opened around its backend's move](bugs/balancers/reset-around-a-move.md)
- [A public connection was reset before its backend's late handoff](bugs/balancers/reset-before-a-late-handoff.md)
- [A route followed the health check of another route](bugs/balancers/route-follows-another-routes-check.md)
- [A segment missed its backend after a fourfold growth](bugs/balancers/segment-misses-its-backend-after-growth.md)
- [A backend lost a connection whose SYN-ACK preceded a late handoff](bugs/balancers/syn-ack-before-a-late-handoff.md)

## bugs/clients

- [`apply` accepted empty values](bugs/clients/apply-accepts-empty-values.md)
- [`apply` refused the next edit after a retry without results](bugs/clients/apply-after-omitted-results.md)
- [A reused request ID confirmed an unsaved file](bugs/clients/apply-confirms-reused-request-id.md)
- [`apply` ignored the edit after a retry](bugs/clients/apply-ignores-edit-after-retry.md)
- [`apply` ignored `--expected-version` without a difference](bugs/clients/apply-ignores-expected-version.md)
- [`apply` mistook renames for other changes](bugs/clients/apply-mistakes-renames.md)
- [`apply` moved a recreated port back](bugs/clients/apply-moves-recreated-port.md)
- [`apply` ignored an edit after a step of the CA's replacement](bugs/clients/apply-record-after-new-ca.md)
- [`apply` of an export recreated a deleted tenant](bugs/clients/apply-recreates-deleted-tenant.md)
- [`apply` refused a prefix that another subnet was leaving](bugs/clients/apply-refuses-freed-prefix.md)
- [`apply` refused a rename to a used name](bugs/clients/apply-refuses-subnet-rename.md)
- [`apply` refused valid edits of the newer kinds](bugs/clients/apply-refuses-valid-edits.md)
- [`apply` without a difference reported an unrecorded write, or another writer's version](bugs/clients/apply-reports-unconfirmed-or-foreign-version.md)
- [A retried `apply` called a saved write not saved](bugs/clients/apply-retry-reports-not-saved.md)
- [`apply --wait` confirmed an older version](bugs/clients/apply-wait-confirms-older-version.md)
- [A byte order mark was refused in two values](bugs/clients/byte-order-mark-in-values.md)
- [The client dropped busy connections on slow links](bugs/clients/client-drops-busy-connection.md)
- [`-o json` omitted fields](bugs/clients/json-output-omits-fields.md)
- [A list flag kept only its first line](bugs/clients/list-flag-drops-lines.md)
- [A tenant's token could not apply an operator's export](bugs/clients/operator-export-with-tenant-token.md)
- [An error began with "not saved: not saved:"](bugs/clients/outcome-is-printed-twice.md)
- [A repeated flag dropped its earlier value](bugs/clients/repeated-flag-drops-value.md)
- [A wait restarted its timeout after a failover](bugs/clients/wait-restarts-timeout.md)

## bugs/cni

- [CNI `ADD` does not wait for the former owner of its address](bugs/cni/cni-add-beside-former-owner.md)
- [CNI `CHECK` failed for a second network](bugs/cni/cni-check-second-network.md)
- [CNI `DEL` took `permission_denied` for success](bugs/cni/cni-del-ignores-denial.md)
- [CNI `DEL` left an interface after the agent's crash](bugs/cni/cni-del-leaves-interface.md)
- [CNI DEL kept the interface without a client configuration](bugs/cni/cni-del-without-client-config.md)
- [A delayed CNI `DEL` deleted the next port](bugs/cni/cni-delayed-del.md)
- [CNI `GC` deleted the port of a concurrent `ADD`](bugs/cni/cni-gc-deletes-new-port.md)
- [CNI `GC` skipped a tenant written with white space](bugs/cni/cni-gc-tenant-white-space.md)
- [CNI ignored `subnets` beside requested addresses](bugs/cni/cni-ips-outside-subnets.md)
- [CNI left a port's record file](bugs/cni/cni-leaves-record.md)
- [CNI could not replace a stale port at the tenant's quota](bugs/cni/cni-stale-port-at-the-quota.md)
- [CNI `STATUS` missed silent frontends](bugs/cni/cni-status-silent-frontend.md)
- [CNI lost track of renamed ports](bugs/cni/records-lost-with-the-runtime-directory.md)
- [A requested address left a container without the other family](bugs/cni/requested-address-omits-other-family.md)

## bugs/credentials

- [Servers forgot a revocation that a recovery had lost](bugs/credentials/absent-servers-forget-revocations.md)
- [An added controller accepted the revoked emergency token](bugs/credentials/added-controller-revoked-token.md)
- [A failed write of `ca.key` was never repeated](bugs/credentials/authority-key-not-saved.md)
- [A step of the CA's replacement gave up before its timeout](bugs/credentials/authority-step-ignores-its-timeout.md)
- [An agent with a stalled disk missed certificate revocations](bugs/credentials/blocked-renewer-misses-revocations.md)
- [Replacing the CA locked out a restarting gateway](bugs/credentials/ca-replacement-locks-out-restarting-gateway.md)
- [Credentials copied right after `ca retire` were refused](bugs/credentials/credentials-copied-after-ca-retire.md)
- [A fenced host's key survived `key rotate`](bugs/credentials/exposed-key-survives-rotation.md)
- [A fenced host's token still worked](bugs/credentials/fenced-host-token-lease.md)
- [`status` omits a gateway that renewed under a lost CA](bugs/credentials/gateway-of-a-lost-authority.md)
- [A host token read another host's port through a request ID](bugs/credentials/host-token-reads-retained-result.md)
- [A host token needed all its tenants' shards on one controller](bugs/credentials/host-token-remote-shards.md)
- [`certificate issue Controller` wrote unusable credentials](bugs/credentials/issue-accepts-capitalized-controller.md)
- [Reissued host credentials did not start an agent](bugs/credentials/issued-host-credentials-lack-addresses.md)
- [A key rotation dropped packets in flight](bugs/credentials/key-retirement-drops-packets.md)
- [A key rotation skipped a restarted gateway](bugs/credentials/key-rotation-skips-restarted-gateway.md)
- [Beside a controller of a2b6ac0, a revoked token's write could be saved](bugs/credentials/leader-refuses-revoked-writes.md)
- [A host that missed a key's retirement was not reported](bugs/credentials/missed-key-retirement.md)
- [A host that was enrolled after a restore distrusted the CA](bugs/credentials/new-host-adopts-old-policy.md)
- [No token worked without a quorum after a restore that lost a revocation](bugs/credentials/no-emergency-token-after-lost-revocation.md)
- [`--operator --read-only` was refused](bugs/credentials/read-only-operator-token-refused.md)
- [`certificate issue` removed a running daemon's saved policy](bugs/credentials/reissued-credentials-lose-policy.md)
- [The replacement of the CA skipped a reissued gateway](bugs/credentials/reissued-gateway-skipped.md)
- [Certificates expired beside healthy controllers](bugs/credentials/renewal-asks-removed-controllers.md)
- [A renewal failed beside one paused server](bugs/credentials/renewal-tries-one-server.md)
- [A revoked gateway received the next packet key](bugs/credentials/revoked-process-gets-new-key.md)
- [A revoked token's calls in progress took effect](bugs/credentials/revoked-token-in-progress.md)
- [A client with a short timeout never retired a key](bugs/credentials/short-timeout-never-retires-key.md)

## bugs/dns

- [An alias passed the upstream's private records](bugs/dns/alias-passed-private-records.md)
- [A deleted port still reached the DNS upstream](bugs/dns/deleted-port-reached-the-upstream.md)
- [Internal names needed a controller](bugs/dns/names-needed-a-controller.md)
- [The resolver altered records with a backslash](bugs/dns/record-data-was-altered.md)
- [The upstream's refusal was taken for a timeout](bugs/dns/refusal-was-a-timeout.md)
- [A subnet's search domain broke short names](bugs/dns/search-domain-broke-short-names.md)

## bugs/guests

- [An attachment took over a guest's default route](bugs/guests/attachment-takes-default-route.md)
- [A port's change gave a namespace another source address](bugs/guests/change-replaces-source-address.md)
- [Deleted namespaces delayed other tenants' attachments](bugs/guests/deleted-devices-block-attachments.md)
- [DHCPv6 requests paused another tenant's packets](bugs/guests/dhcpv6-unused-options.md)
- [An offloaded flow lost packets until its guest was attached](bugs/guests/direct-packets-before-attach.md)
- [A link flap during `port attach` can be missed](bugs/guests/flap-during-attach.md)
- [A new VM got its subnet's former broadcast address](bugs/guests/former-broadcast-address.md)
- [A guest's routing rule delayed other tenants' attachments](bugs/guests/guest-blocks-attachments.md)
- [An interrupted dump could hide the underlay interface](bugs/guests/interrupted-dump-hides-underlay-interface.md)
- [A namespace stayed unconfigured after its link was down](bugs/guests/link-down-deletes-configuration.md)
- [A link flap replaced a guest's default routes by other ones](bugs/guests/link-flap-replaces-default-routes.md)
- [The agent's main thread stayed in a guest's namespace](bugs/guests/main-thread-in-guest-namespace.md)
- [A namespace kept its old address after an agent's restart](bugs/guests/namespace-keeps-old-address.md)
- [A namespace kept an outdated MAC and MTU](bugs/guests/namespace-mac-and-mtu.md)
- [A namespace missed an address change](bugs/guests/namespace-misses-changes.md)
- [A namespace sent from an address that is not translated](bugs/guests/namespace-sends-from-untranslated-address.md)
- [Without tcx, deleting one qdisc exposed the host](bugs/guests/one-deletion-exposed-a-host-without-tcx.md)
- [A restart applied an outdated saved port to its namespace](bugs/guests/outdated-saved-port-reverts-addresses.md)
- [A re-enrolled host could neither attach nor detach its guests](bugs/guests/re-enrolled-host-devices.md)
- [`port attach` succeeded without creating an interface](bugs/guests/recreated-namespace.md)
- [Repeated link flaps delayed a namespace's routes by 10 s](bugs/guests/repeated-flaps-delay-routes.md)
- [A reused TAP device gave a tenant another tenant's packets](bugs/guests/reused-tap-queue.md)
- [The virtual router ignored a fragmented echo request](bugs/guests/router-ignores-fragmented-echo.md)
- [A slow guest stalled the updates of its host](bugs/guests/slow-guest-stalls-updates.md)
- [Slow guests delayed other tenants' packets and boots](bugs/guests/slow-guests-delay-other-tenants.md)
- [Growing a subnet lost packets and deleted a guest's routes](bugs/guests/subnet-growth-deletes-routes.md)
- [A tunnel test once failed to resolve its peer](bugs/guests/tunnel-test-arp-timeout.md)
- [A BusyBox guest follows its port only after 12 hours](bugs/guests/udhcpc-ignores-renewal-time.md)

## bugs/outside

- [A deleted uplink opened with a stale peer's state](bugs/outside/deleted-uplink-opened-with-stale-state.md)
- [A pool's restriction had no wait](bugs/outside/pool-restriction-had-no-wait.md)
- [A restore returned a reused address to its former tenant](bugs/outside/restore-returned-reused-address.md)
- [Tenants reached special ranges and the underlay through an uplink](bugs/outside/special-and-underlay-peers.md)
- [Stale or dead uplinks got packets beside a current one](bugs/outside/stale-uplinks-got-packets.md)

## bugs/packets

- [A UDP flow returned to a backend that it had left](bugs/packets/answer-overtakes-pin-release.md)
- [A backend without its entry reset its clients' connections](bugs/packets/backend-without-its-translation.md)
- [255.255.255.255 was accepted as an underlay address](bugs/packets/broadcast-underlay-address.md)
- [Of two hosts with one hash value, one never got a detour](bugs/packets/colliding-detours.md)
- [Connections through two forwarding ports lost packets](bugs/packets/connections-through-two-routers.md)
- [Dead neighbors cost a healthy host its first packets](bugs/packets/dead-neighbors-drop-packets-during-arp.md)
- [A detour stayed on a peer that was cut from the feed](bugs/packets/detour-through-lagging-peer.md)
- [A flow was offloaded to a path that dropped its packets](bugs/packets/direct-path-mtu.md)
- [Direct server return reversed the opener of a UDP flow](bugs/packets/direct-server-return-reverses-opener.md)
- [Entries outlasted the closes that their host had not seen](bugs/packets/entries-outlast-unseen-closes.md)
- [With `--capacity`, a flood on one worker starved the other workers](bugs/packets/flood-starves-other-workers.md)
- [A flooded port lost another tenant's packets](bugs/packets/flooded-port-shares-messages.md)
- [A former next hop's replies arrived after its route was deleted](bugs/packets/former-next-hop-replies-without-a-route.md)
- [A flow through a forwarding port had two openers](bugs/packets/forwarded-flow-has-two-openers.md)
- [A malformed fragment passed the firewall as a whole packet](bugs/packets/fragment-offset-wraps-around.md)
- [Fragments that the agent made did not count towards a port's rate limit](bugs/packets/fragments-exceed-packet-rate.md)
- [An agent on a full disk restored old connections at each start](bugs/packets/full-disk-restores-old-connections.md)
- [A restart of all gateways lifted `--max-replica-mib`](bugs/packets/gateway-restart-lifts-replica-limit.md)
- [A gateway with AF_XDP on a bridge dropped most packets of a burst](bugs/packets/generic-xdp-drops-packets.md)
- [A guest never takes over a UDP flow that the outside has opened](bugs/packets/guest-never-replaces-outside-opener.md)
- [Moves shortened the idle timeout of TCP connections](bugs/packets/handoff-merges-connections.md)
- [A host with a hanging disk kept sending to a dead gateway](bugs/packets/hanging-disk-delays-gateway-failover.md)
- [A panic in the index of port names repeated with every query](bugs/packets/label-index-panics-repeatedly.md)
- [A gateway kept using a last hop that dropped long packets](bugs/packets/last-hop-mtu.md)
- [A reordered acknowledgement reset a public connection](bugs/packets/late-acknowledgement-resets-connection.md)
- [A late handoff reset connections through a NAT](bugs/packets/late-handoff-resets-nat-connections.md)
- [Packets are lost when a move reaches its new host late](bugs/packets/late-move-loses-held-packets.md)
- [A former host restored closed TCP connections](bugs/packets/move-back-restores-closed-connections.md)
- [A moved client's UDP flow left a backend that denied it](bugs/packets/moved-client-leaves-denying-backend.md)
- [After a move, a guest became the opener of a flow that the outside had opened](bugs/packets/moved-guest-opens-outside-flow.md)
- [`mtu_too_small` stayed for ten minutes after the repair](bugs/packets/mtu-fault-stays-after-repair.md)
- [A flow through a NAT admitted denied packets for the public address](bugs/packets/nat-flow-admits-packets-for-the-public-address.md)
- [A NAT port was lost or taken while its entry was missing](bugs/packets/nat-port-without-its-entry.md)
- [One outside client evicted a port's other connections](bugs/packets/outside-client-evicts-other-connections.md)
- [An ICMP error from the outside ended an internal connection](bugs/packets/outside-error-quotes-internal-flow.md)
- [Hosts sent packets to a gateway that had drained](bugs/packets/packets-lost-to-a-drained-gateway.md)
- [A resumed gateway delivered packets that were 20 s old](bugs/packets/paused-gateway-delivers-old-packets.md)
- [A permitted flow got no replies for 10 minutes after a move from a dead host](bugs/packets/permitted-flow-waits-for-a-dead-host.md)
- [Receive offload put a port's packets into another port's queue](bugs/packets/receive-offload-mixes-ports.md)
- [A repeated SYN gave an established connection the timeout of a handshake](bugs/packets/repeated-syn-shortens-timeout.md)
- [UDP flows failed after a restart or a move](bugs/packets/restart-changes-udp-flows.md)
- [A gateway that restarted without a controller made no detour](bugs/packets/restarted-gateway-has-no-peers.md)
- [A removed gateway dropped packets just after its return](bugs/packets/returning-gateway-drops-packets.md)
- [A revoked flow with the outside resumed after a second fault, or after its opener's silence](bugs/packets/revoked-flow-after-a-second-fault.md)
- [A revoked flow with the outside continued until a late handoff](bugs/packets/revoked-flow-before-late-handoff.md)
- [A revoked UDP flow resumed after a pause of its agent](bugs/packets/revoked-flow-resumes-after-pause.md)
- [A saturated machine loses packets while its controllers restart](bugs/packets/saturated-machine-loses-packets.md)
- [Short checks kept a route in use that dropped long packets](bugs/packets/short-checks-hide-small-mtu.md)
- [A cut direct path stayed in use for seconds while one gateway could not reach its host](bugs/packets/slow-fallback-beside-cut-gateway.md)
- [A sparse flow never took its detour](bugs/packets/sparse-flow-detour.md)
- [A stale entry claimed the next connection with its ports](bugs/packets/stale-entry-claims-next-connection.md)
- [A starved gateway dropped permitted packets](bugs/packets/starved-gateway-drops-late-packets.md)
- [Spoofed segments ended connections, and ordinary closes did not](bugs/packets/tcp-state-without-windows.md)
- [A backend's removal broke its direct connections](bugs/packets/translation-follows-settings.md)
- [A gateway never checked the last hop of a sparse flow](bugs/packets/unchecked-last-hop.md)
- [Revoked UDP flows resumed whenever their host missed the opener's packets](bugs/packets/unobserved-silence.md)
- [An upgrade during an upload ended the connection 4 idle minutes later](bugs/packets/upgrade-during-upload-expires-connection.md)
- [A flow into a widened route never stayed direct](bugs/packets/widened-route-never-stayed-direct.md)
- [An AF_XDP gateway could not restart at once](bugs/packets/xdp-restart.md)

## bugs/raft

- [An added controller was ready without replicas](bugs/raft/added-controller-is-ready-without-replicas.md)
- [Stalls after a zone's loss repeated the election](bugs/raft/bare-quorum-repeats-elections.md)
- [A busy leader noticed its packet loss late](bugs/raft/busy-leader-notices-loss-late.md)
- [Candidates without a quorum postpone an election](bugs/raft/candidates-without-a-quorum-postpone-an-election.md)
- [Servers added traffic to a link that was only slow](bugs/raft/copies-ignore-the-round-trip.md)
- [UDP copies kept a connection that could deliver nothing](bugs/raft/copies-kept-a-blocked-connection.md)
- [A delayed removal removed the controller's successor](bugs/raft/delayed-removal-removes-new-controller.md)
- [A large list timed out with 400 ms round trips](bugs/raft/distant-controller-lists.md)
- [Streamed writes timed out with 400 ms round trips](bugs/raft/distant-controller-streams.md)
- [An election took 2.5 s after a long disk stall had ended](bugs/raft/election-after-a-disk-stall.md)
- [The election alert counted terms](bugs/raft/election-alert-counts-terms.md)
- [Forwarded calls queued for a leader that accepted no connection](bugs/raft/forwarded-calls-queue-for-undialable-leader.md)
- [A shard's leader returned to a controller that had just restarted](bugs/raft/leader-returns-to-a-restarted-controller.md)
- [A learner's record acknowledged a write](bugs/raft/learner-record-acknowledges-write.md)
- [A removal beside a stalled disk stopped all writes](bugs/raft/removal-beside-stalled-disk-stops-writes.md)
- [`cluster remove --timeout 10m` gave up after 45 s](bugs/raft/removal-ignores-long-timeout.md)
- [Removing all controllers before their successor ran made them panic](bugs/raft/removal-without-running-successor-panics.md)
- [A restarted controller caught up at a few entries per second](bugs/raft/restarted-controller-catch-up-livelocks.md)
- [A retried removal of a controller got an error](bugs/raft/retried-removal-fails.md)
- [Replacing the gateways and frontends in turn lost the witnesses](bugs/raft/rolling-replacement-loses-witnesses.md)
- [`key rotate` failed if two controllers disagreed about a gateway](bugs/raft/rotation-fails-between-controllers.md)
- [A slow credentials disk made the leader refuse writes](bugs/raft/slow-credentials-disk-refuses-writes.md)
- [A slow disk prevented elections](bugs/raft/slow-disk-prevents-election.md)
- [With 3 s per fsync, a failover took 33 to 50 s](bugs/raft/slow-disk-repeats-elections.md)
- [A controller with a stalled disk blamed the witnesses](bugs/raft/stalled-controller-disk-blames-witnesses.md)
- [A stalled disk blocked the removal of another controller](bugs/raft/stalled-controller-disk-blocks-removal.md)
- [A stalled disk blocked a tenant's lists](bugs/raft/stalled-disk-blocks-lists.md)
- [A busy leader lost its idle shards](bugs/raft/starved-leader-skips-heartbeats.md)
- [Three diverged controllers could stop all others](bugs/raft/state-comparison-uses-wrong-majority.md)
- [Witnesses with full disks blocked a removal](bugs/raft/witness-with-full-disk-blocks-removal.md)

## bugs/restore

- [An abandoned restore left the next one without an operator token](bugs/restore/abandoned-restore-locks-out-operator.md)
- [A backup had a port on a host that it lacked](bugs/restore/backup-binds-port-to-deleted-host.md)
- [A failing backup took twice its timeout](bugs/restore/backup-outlasts-its-timeout.md)
- [A backup failed for one controller's full disk](bugs/restore/backup-tries-one-controller.md)
- [A backup waited forever for one controller](bugs/restore/backup-waits-for-one-controller.md)
- [The current disks were refused after a start on old ones](bugs/restore/current-disks-refused-after-rollback.md)
- [A damaged log made `cluster restore` crash](bugs/restore/damaged-log-panics-restore.md)
- [A restore misjudged IDs that were ahead of the clock](bugs/restore/epoch-behind-id-counter.md)
- [A restored tenant's first packets could be lost](bugs/restore/gateway-drops-packets-of-restored-tenant.md)
- [A duplicate of a lost public address hung a shard](bugs/restore/lost-address-duplicate-hangs-shard.md)
- [A tenant shard served from a majority of old disks](bugs/restore/majority-on-old-disks-loses-writes.md)
- [Merged certificate revocations took effect late](bugs/restore/merged-revocations-take-effect-late.md)
- [No token could run `status` while a restore waited](bugs/restore/no-token-during-restore.md)
- [A power loss just after a write hid a rollback](bugs/restore/old-disks-after-power-loss-reissue-version.md)
- [One old image replaced the recovered history](bugs/restore/old-image-after-recovery-replaces-history.md)
- [Files and backups that undo later changes](bugs/restore/outdated-inputs.md)
- [A recovery left ports on a deleted host](bugs/restore/recover-leaves-ports-on-deleted-host.md)
- [Preparing each survivor discarded the logs of all but the last](bugs/restore/recover-on-each-survivor-loses-writes.md)
- [A recovery on an emptied survivor preferred an old backup](bugs/restore/recover-on-emptied-survivor-prefers-old-backup.md)
- [A recovery on an outdated survivor discarded the current one's logs](bugs/restore/recover-on-outdated-survivor-loses-writes.md)
- [A recovery forgot a gateway that only a named directory knew](bugs/restore/recovery-forgets-gateway-of-lost-controller.md)
- [A second recovery ignored a revoked certificate](bugs/restore/recovery-ignores-revoked-certificate.md)
- [A recovery imported a new CA without its key](bugs/restore/recovery-imports-ca-without-key.md)
- [A recovery revived a fenced and deleted host](bugs/restore/recovery-revives-deleted-host.md)
- [A recovery trusted a retired CA again](bugs/restore/recovery-trusts-retired-authority.md)
- [A refused restore still discarded the idle shards](bugs/restore/refused-restore-discards-idle-shards.md)
- [A repeated recovery ignored the newer backup](bugs/restore/repeated-recover-ignores-newer-backup.md)
- [Replaced disks lost the audit records of discarded writes](bugs/restore/replaced-disks-lose-discarded-records.md)
- [A restore accepted credentials of a retired CA](bugs/restore/restore-accepts-retired-credentials.md)
- [A restore between `ca activate` and `ca retire` did not finish](bugs/restore/restore-after-ca-activate.md)
- [A restore applied a revocation that was never saved](bugs/restore/restore-applies-discarded-revocation.md)
- [A restore discarded writes that were made after it](bugs/restore/restore-discards-writes-made-after-it.md)
- [A restore forgot a gateway that was down](bugs/restore/restore-forgets-stopped-gateway.md)
- [A second restore fenced healthy hosts and revoked good tokens](bugs/restore/restore-invents-revocations.md)
- [A second restore left no operator token](bugs/restore/restore-locks-out-operator.md)
- [A restore during a CA's replacement lost the new key](bugs/restore/restore-loses-added-ca-key.md)
- [A restored cluster never started after many new tokens](bugs/restore/restore-never-starts-with-many-tokens.md)
- [A restore on a new machine was unreadable](bugs/restore/restore-on-new-machine-is-unreadable.md)
- [The printed restore commands, run twice, lost revocations](bugs/restore/restore-reads-outdated-directory.md)
- [A second restore repeated port generations](bugs/restore/restore-repeats-port-generations.md)
- [Repeating a restore that never started lost its revocations](bugs/restore/restore-retry-loses-revocations.md)
- [A restore revived a host that an earlier release had deleted](bugs/restore/restore-revives-deleted-host.md)
- [A second restore brought back a retired packet key](bugs/restore/restore-revives-packet-key.md)
- [A restore turned off every guest's resolver](bugs/restore/restore-turns-off-dns.md)
- [A restore under a new name discarded later writes](bugs/restore/restore-under-a-new-name.md)
- [A restore turned a host's token into an operator's](bugs/restore/restore-widens-host-token.md)
- [After a restore with a slow clock, a wait confirmed a discarded tenant](bugs/restore/restore-with-a-slow-clock.md)
- [A restored operator token could write, but not read](bugs/restore/restored-token-cannot-read.md)
- [`--revocations-from` gave a database's error for a directory without logs](bugs/restore/revocations-from-directory-without-logs.md)
- [Controllers served from old images if the witnesses were rolled back too](bugs/restore/rollback-of-all-servers.md)
- [New certificates were revoked by a discarded policy](bugs/restore/servers-keep-discarded-policy.md)
- [A short rollback of shard 0 was not noticed](bugs/restore/short-rollback-of-the-system-shard.md)
- [A stalled credentials disk let a rollback go unnoticed](bugs/restore/stalled-credentials-disk-hides-rollback.md)

## bugs/sessions

- [A killed agent's connections stayed in memory after its disk was erased](bugs/sessions/agent-leaks-shared-memory.md)
- [An agent did not start on a read-only file system](bugs/sessions/agent-on-read-only-disk.md)
- [A crowded host's new session delayed its other tenants](bugs/sessions/crowded-host-new-session.md)
- [A flood to a host's 257th port stalled its updates](bugs/sessions/flood-stalls-updates.md)
- [A host on a rolled-back disk enforces less than it had reported](bugs/sessions/host-on-old-disk-enforces-less.md)
- [Hosts without a working standby connection kept a silent frontend for seconds](bugs/sessions/host-without-standby-leaves-late.md)
- [Hosts stayed with a cut-off frontend if their standby was cut off too](bugs/sessions/hosts-stay-with-two-cut-off-frontends.md)
- [A killed agent took seconds to exit](bugs/sessions/killed-agent-exits-slowly.md)
- [One tenant's subnet change delayed the others on its host](bugs/sessions/large-update-delays-other-tenants.md)
- [A lossy frontend delays a few boots by over a second](bugs/sessions/lossy-frontend-delays-boots.md)
- [One tenant's DNS settings cut a host off](bugs/sessions/many-ports-disconnect-host.md)
- [A change of frontend stopped a crowded host's packets](bugs/sessions/many-ports-resynchronization-stops-forwarding.md)
- [A silent link delayed failovers](bugs/sessions/silent-link-delays-failover.md)
- [Sparse flows lost packets when a gateway failed together with frontends](bugs/sessions/sparse-loss-beside-silent-frontend.md)
- [A stall of 1 s left a link congested for good](bugs/sessions/stall-leaves-link-congested.md)
- [A host whose disk hung stopped applying changes](bugs/sessions/stalled-host-disk-stops-updates.md)
- [A stopped idle frontend stayed "unresponsive"](bugs/sessions/stopped-idle-frontend-stays-a-problem.md)
- [A tenant with wide rules got its versions 30 s late](bugs/sessions/wide-rules-delay-versions.md)

## bugs/terraform

- [Terraform kept a released public address, and released a port's address](bugs/terraform/addresses-change-silently.md)
- [Deletions of public addresses, NATs and subnets failed, or only seemed to succeed](bugs/terraform/deletions-with-references.md)
- [Renumbering changed a port's first address, and three refusals of valid input](bugs/terraform/renumbering-changes-first-address.md)
- [A Terraform port that gains `subnets` keeps its former address](bugs/terraform/terraform-added-subnets-keep-a-former-address.md)
- [Terraform deleted a port and then refused its replacement](bugs/terraform/terraform-deletes-before-refusal.md)
- [Terraform's dry runs used up a write quota between a deletion and a creation](bugs/terraform/terraform-dry-runs-use-the-write-quota.md)
- [Terraform read an empty protocol as all](bugs/terraform/terraform-empty-protocol.md)
- [Terraform reported `in_force` without a wait](bugs/terraform/terraform-false-in-force.md)
- [Terraform silently forgot a resource after a lost response](bugs/terraform/terraform-forgets-absent-resource.md)
- [Terraform replaced an imported port that matched](bugs/terraform/terraform-import-replaces-port.md)
- [Terraform missed a removed address](bugs/terraform/terraform-misses-removed-address.md)
- [Terraform deleted ports with new labels before it validated their successors](bugs/terraform/terraform-new-label.md)
- [A new Terraform port took the address of a port that was being replaced](bugs/terraform/terraform-new-port-takes-a-replaced-ports-address.md)
- [Terraform's deletion checks refused valid plans, and missed invalid ones](bugs/terraform/terraform-plan-validation.md)
- [Terraform refused a destroy because of a replacement that it would not make](bugs/terraform/terraform-refuses-a-destroy.md)
- [Terraform failed three valid plans that a2b6ac0 applied](bugs/terraform/terraform-refuses-valid-plans.md)
- [Terraform refused to renumber a subnet, and emptied a tenant that it could not replace](bugs/terraform/terraform-renumbered-subnet.md)
- [A Terraform route adopted a recreated next hop](bugs/terraform/terraform-route-adopts-next-hop.md)
- [A Terraform update of a route's prefix reverted its next hop](bugs/terraform/terraform-route-update-reverts-next-hop.md)
- [Terraform deleted a subnet just before a port left it](bugs/terraform/terraform-subnet-deletion-races-an-update.md)
- [Terraform refused a replacement because of two ports outside its plan](bugs/terraform/terraform-validates-a-torn-listing.md)

## bugs/tests

- [The checker assumed the source address of a reply](bugs/tests/checker-assumes-reply-source.md)
- [A test of the device's queue depended on other processes](bugs/tests/device-test-depended-on-the-rtnl-lock.md)
- [A test read `key status` before the gateways had dialed again](bugs/tests/key-status-preceded-the-gateways-links.md)
- [Hosts that suspected their working gateways lost packets to a dead one](bugs/tests/loss-in-a-fault-run.md)
- [`TestAPI/RequestBudget` failed on loaded cores](bugs/tests/request-budget-test.md)
- [A paused host made a revocation of 5 ms count as timed out](bugs/tests/revocation-probe-of-a-paused-host.md)
- [A test read a namespace in the middle of its configuration](bugs/tests/test-reads-a-partial-configuration.md)
- [The benchmark's verdict ignored waits that never succeeded](bugs/tests/verdict-ignores-blocked-waits.md)

## bugs/upgrade

- [Before finalization, a byte order mark made another request ID](bugs/upgrade/byte-order-mark-before-finalization.md)
- [What an epoch's ungated fields do beside a2b6ac0](bugs/upgrade/epoch-fields-in-a-mixed-cluster.md)
- [Before finalization, `key rotate` did not notice a fence](bugs/upgrade/fence-during-rotation-before-finalization.md)
- [An upgrade was finalized while an old gateway was down](bugs/upgrade/finalize-ignores-stopped-gateway.md)
- [`cluster finalize` succeeded on a controller of the earlier release](bugs/upgrade/finalize-succeeds-on-old-controller.md)
- [Before finalization, a revoked token's accepted write was saved](bugs/upgrade/revoked-write-before-finalization.md)
- [An upgrade stalled on a port of a deleted host](bugs/upgrade/upgrade-stalls-on-port-of-deleted-host.md)

## bugs/waits

- [A large tenant's waits took up to two ticks in a silent zone](bugs/waits/batch-delays-waits-of-large-tenants.md)
- [Waits counted a drained host again after a rolling restart](bugs/waits/drained-host-is-pending-after-restart.md)
- [Four ways in which a frontend confirmed too early](bugs/waits/early-host-confirmation.md)
- [A fenced host asked about its fence less often than waits assumed](bugs/waits/fence-query-outlasts-wait.md)
- [A wait that began just after a fence ran to its timeout](bugs/waits/fenced-host-pending-in-wait.md)
- [A forwarded wait started its timeout again](bugs/waits/forwarded-wait-timeout.md)
- [A frontend with silent registrars stopped restarts, offload and working flows](bugs/waits/frontend-with-silent-registrars.md)
- [Gateways forwarded for a fenced host](bugs/waits/gateways-forward-for-fenced-host.md)
- [A wait ignored a running host that had been deleted](bugs/waits/in-force-ignores-deleted-host.md)
- [A fenced host kept forwarding after `in_force`](bugs/waits/in-force-ignores-fenced-host.md)
- [A contained panic in a wait kept its locks](bugs/waits/panic-in-a-wait-keeps-locks.md)
- [A restarted controller asked its peers only once](bugs/waits/peer-was-asked-only-once.md)
- [Hosts did not know a listed gateway that returned during an outage](bugs/waits/pools-omit-listed-gateways.md)
- [`port create --wait` ignored the former owner of its address](bugs/waits/port-create-wait-ignores-former-owner.md)
- [`port move --wait` ignored the old host](bugs/waits/port-move-wait-ignores-old-host.md)
- [A port's wait said `in_force` while another host still delivered its packets](bugs/waits/port-wait-says-in-force-too-early.md)
- [A running server could be removed from the list](bugs/waits/removal-of-a-running-server.md)
- [A restarted controller could not skip a paused frontend](bugs/waits/restarted-controller-cannot-skip-a-frontend.md)
- [A rolled-back server started from a removed peer, and undid an `in_force`](bugs/waits/rolled-back-server-starts-from-a-removed-peer.md)
- [The rules of a session without a mark stay listed](bugs/waits/session-without-a-mark-stays-listed.md)
- [A dead host blocked waits after a change that left its ports as they were](bugs/waits/silent-host-blocks-changes-that-leave-its-ports-alone.md)
- [A snapshot forgot which addresses a host had released](bugs/waits/snapshot-forgets-address-releases.md)
- [A gateway with a stalled feed blocked every wait](bugs/waits/stalled-gateway-blocks-waits.md)
- [Suspensions stopped forwarding beside healthy gateways](bugs/waits/suspension-stops-forwarding.md)
- [One host's port change delayed waits by a second tick](bugs/waits/tick-before-an-update-costs-an-interval.md)
- [The metric of tracked hosts lagged behind a baseline](bugs/waits/tracked-hosts-metric-misses-a-baseline.md)
- [Waits gave up while healthy hosts were leaving a silent zone](bugs/waits/wait-gives-up-during-a-failover.md)
- [A wait confirmed a version of a tenant that a restore had discarded](bugs/waits/wait-in-force-for-discarded-tenant.md)
