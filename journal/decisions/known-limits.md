# Which known issues are limits

## Problem

The README of 563cfc69 listed 53 known issues, each with a test that was expected to fail. Some of those tests expected a result that no design can give, or took a correct refusal for a bug.
As long as they counted as bugs, each review added another guard for a part of the case.

A model that had written none of the earlier arguments tried to refute each one. An issue is a limit only if two histories give every deciding process the same files and messages, and need opposite answers.
Even then it asked whether evidence exists or is cheap to store, and whether "unknown" or a refusal would cost no promise. A limit's test now asserts today's result, and the way back to normal where there is one.

## Lost data and wrong answers

| Case | Verdict | The history that looks the same | Evidence or safe answer that was considered |
|---|---|---|---|
| [Every process that knew of a write is rolled back](../bugs/restore/rollback-of-all-servers.md) | Limit | A power loss at the time of the images, after which the cluster must serve without an operator | Only the client remembers. Jumping the versions at each cold start would end their consecutiveness, and keep the loss. |
| [A host returns on an old disk](../bugs/sessions/host-on-old-disk-enforces-less.md) | Limit | A host that stopped at that version, and must forward without a frontend | A copy of the versions in `/dev/shm` would survive only a rollback without a reboot, which is not how disk images return. |
| [A restore keeps no controller that has later writes](../bugs/restore/restore-under-a-new-name.md) | Limit, with a second argument | Destroyed controllers; or, if they answer, the cluster beside which a backup is tested | Dialing them would refuse such tests, and still miss a controller that starts a second later. Witnesses' later terms also follow any election before a real disaster. |
| [Only a deposed leader's directory is named](../bugs/restore/restore-applies-discarded-revocation.md) | Limit | The revocation was acknowledged, and the leader stopped before it stored the commit index | That is the usual end of a log, so a refusal would hit ordinary restores. `acknowledged` need be on only one controller, so its silence proves nothing. Revoking is the safe side. |
| [A CA of a2b6ac0 has a slow clock's time](../bugs/restore/recovery-trusts-retired-authority.md) | **Refuted**, but for a remainder | See below | |
| [c72763b lost every audit record of a deleted tenant](../bugs/audit/audit-losses-before-upgrade.md) | Limit, but "impossible" is too strong | A cluster that never had the tenant, if no later ID of that release exists; one that never made the undone change | See below. |
| [Both entries of a revoked connection are lost](lost-connection-entries.md) | Limit | A connection that the other end has opened, as the rules allow | Requiring a handshake would end permitted connections, and prevent nothing that the rules forbid. |
| [`audit export` fails after a recovery that lost nothing](../bugs/audit/recovery-hides-audit-loss.md) | Correct | A write that only the lost controllers held | "May be missing" is the safe answer, and every record is printed. |
| Terraform: `create_before_destroy`, a new label, a subnet's deletion before an update | [Correct](terraform-updates-in-place.md) | The provider gets the same calls for a duplicate name, or for a subnet that stays in use, which it must refuse | Adopting the existing port would let the old label's deletion remove it afterwards. The plan shows every deletion, and the apply fails. |

## Refusals and lost packets

| Case | Verdict | Argument |
|---|---|---|
| [The current disks are refused after a start on old ones](../bugs/restore/current-disks-refused-after-rollback.md) | Correct | Shard 0 has committed on the old disks, and its entries could be revocations. Witnesses know positions, not contents. The test now also shows that a recovery keeps the write. |
| [A restore waits for a controller without the activated CA](../bugs/restore/restore-after-ca-activate.md) | Correct, not unavoidable | The peer's certificate is from an unknown CA. A CA that is cross-signed by its predecessor would avoid the wait, but is a second path of trust, to save copying one file. The test now runs that remedy. |
| [A directory has no logs](../bugs/restore/revocations-from-directory-without-logs.md) | Correct | It has no revocations to read, and skipping it would hide that. |
| [Replies to a silent opener after both entries are lost](lost-connection-entries.md) | Limit | They equal a guest's packets that omit the handshake to pass the firewall. |
| [An idle revoked opener right after a restart](../bugs/packets/unobserved-silence.md) | Limit | Its reply equals the request of an opener that never paused. A frame counter could vouch for a graceful restart of a completely silent guest, but not for a crash or a move. |
| [A packet is delayed past its key's retirement](../bugs/credentials/key-retirement-drops-packets.md) | Limit | A fenced host can build the same bytes, and the underlay bounds no delay. |

## The order of two CAs

The argument was that two policies with one CA each look the same, whichever CA came first. It overlooked their versions, and any third policy. Its test had the one case in which those do not help.

| Data | Before | Now |
|---|---|---|
| A third policy has both CAs | The pairwise comparison had a cycle, so the retired CA could win in spite of the proof. | That policy decides, in any order of the directories. |
| The later time has the lower version, as after a slow clock and an ordinary backup | The later time won silently. | A restore needs `--accept-lost-revocations`, and a recovery warns. |
| The later time has the higher version | It won. | The same. It is wrong only after a slow clock **and** an epoch that lost the retirement. |

The second row cannot be decided: with correct clocks, a history that has lost a retirement gives the same data, and there the lower version is right. But it is rare, so a refusal costs little.
The third row equals every ordinary replacement, and a CA does not say which release created it, so a refusal there would hit all of them.

## Audit records that c72763b lost

That release issued consecutive IDs, so a lost tenant leaves a hole below later ones. But all resources share the counter and the records have no IDs of created resources, so finding the hole means replaying every request under that release's rules.
The safe answer is to call all of its records possibly incomplete. Stores that 563cfc69 has verified would need another pass to find them, and a full export that succeeds today would fail on every cluster that began on c72763b,
nearly always without a loss. Neither was built: no new case arises, and the manual names the limit.

## A twin that the check of the other rows found

A snapshot of a2b6ac0 drops the revocations that a recovery has imported. A restore named the hosts that this leaves unexplained, but made such a token valid again silently.
It now names tokens too (`TestRestoreNamesATokenWhoseImportedRevocationAnEarlierReleaseDropped`). Retired keys are inferred from their IDs, and revoked certificates are in the imported policy.

## A test that did not match its argument

The test of the restore that keeps no controller had the former controller running, while its argument needed it unreachable. The test now has both cases.

## Still open

The first UDP reply after a lost entry and a change, three cases of default routes in namespaces, and BusyBox's late renewal can be fixed, at a cost that their pages state. Their tests are still expected to fail.
