# A wait counts a fenced host until it confirms

## Problem

`host fence` meant both "revoke this host" and "it has stopped". Waits assumed the second after 3 s. A host that was cut from every server kept
exchanging packets between its deleted ports after `in_force`, and so did the first packets of an idle host through a gateway without a feed. Both
were listed as known issues, with tests.

An earlier entry called this impossible, because the servers receive the same from a dead host as from an isolated one. That shows only that a wait
cannot tell them apart. It need not guess: the operator can say which it is.

## Options

| Option | Assessment |
|---|---|
| A longer timer | No time suffices, because a host without servers must keep forwarding. |
| A lease on the host's ports | An outage of the control plane would then end all traffic. |
| Count a fenced host for ever | No wait of its tenants would end again. |
| Count it until it confirms, or the operator passes `--stopped` | Chosen. Evacuating a dead host needs one more flag. |

## Design

The registry has one bit per host, from feature version 5. A frontend's refusal says whether the bit is set. The agent removes its ports, saves that, and
answers a later refusal with a confirmation. The frontend adds it to its next publication, and the leader of shard 0 logs it.

- **Only the host retries.** It connects at most about once a second until a refusal no longer asks. No frontend or controller keeps a confirmation, so their restarts need no handling.
  Polling the frontends instead would never end for a dead host.
- **The save comes first.** Otherwise a crash brings the ports back after `in_force`. The seeded simulation finds that within 10 seeds if the check is removed.
  A repeated refusal starts no new save, or a host with a slow disk would never catch up.
- **A confirmation names its epoch.** A restore can undo a fence, and the host can be fenced again later.
- **No confirmation goes through a gateway.** Any holder of the packet key could forge it, and a gateway's answer removes no port.
- **`host fence` still returns within 3 s,** with exit code 0. The revocation is complete then, which is what a compromised host needs, and such a host
  would never confirm.

## Restores

The first design was to carry the bit as another set in the union of revocations. That is wrong in both directions, because the bit is not monotonic across epochs. A union of
unconfirmed hosts lets one outdated directory undo `--stopped`. A union of stopped hosts trusts a backup although a later epoch, restored with
`--accept-lost-revocations`, ran the host again. So the latest epoch in which the host may have run decides, and within an epoch any history proves a stop.
The ledger keeps the bit of a host that the restored registry lacks.

### A backup from before finalization

Such a restore first returned the cluster to version 4, where the bit cannot be stored. Every fence then counted as confirmed, and a wait said `in_force` 3 s later
while the host was isolated (`TestRestoreOfABackupFromBeforeFinalizationKeepsAFenceUnconfirmed`).

| Option | Assessment |
|---|---|
| Refuse the restore while a fence is unconfirmed | It would block a restore for one dead host, and later fences would still get the timers. |
| Keep the bit in the ledger at version 4 | The same later fences; and a second way to count a host. |
| Start the epoch with the version that the cluster had reached | Chosen. Finalization already rules out a rollback, and this keeps every rule of version 5, not only fences. |

The epoch's payload carries the version, so all replicas rise at one entry. It comes from the replaced data directories, and from a file in the credentials directory. Without that file,
a restore after the loss of all disks would give the timers to exactly the fences that the operator has to repeat. A recovery names no credentials, so it knows only its directories.

## Upgrades

- Below version 5 the log cannot hold the bit, so the timers stay.
- `--stopped` is accepted there and left out of the log, because every fence already assumes it. If finalization overtakes such an entry, the controller logs
  a confirmation after it. Deciding by the entry's own version was rejected: a controller that lags behind the finalization would then
  log fences with the old meaning.
- A controller of version 4 refuses the field and saves nothing.
- An agent of version 4 removes its ports but cannot confirm, so it needs `--stopped`.

## The gateways' answers

A host without a frontend still asks gateways, which ends its direct flows sooner, and is the only notice for a host that a restore has discarded.
The answers had no order, so an outdated gateway reported a fence that a restore had undone, and a recorded answer could be replayed.

A query now has a nonce and the epoch of the host's slice, and an answer the gateway's epoch. The latest epoch wins, and within an epoch a fence wins.

- The nonce is the query's time in 64 bits. The 32-bit token of probes would accept a continuously replayed answer once in 71 minutes.
- A negative answer of the host's own epoch could change nothing, so gateways send none. An outage of the frontends therefore costs them no more datagrams than before.
- An absent host of an earlier epoch is discarded, whatever the ID counter says. Frontends had the same fault after a restore with a slow clock: they took a returning
  host for one whose enrollment they lacked, and it kept its ports. Both use `State.IsHostRetired`.

## What remains

- An isolated host that was enrolled after a restored backup is known to no controller, so no wait counts it.
- With `--accept-lost-revocations`, the backup's bit is all there is.
- `--stopped` is taken on trust. Refusing it for a connected host was rejected, because a host that has just lost its power looks connected for seconds.
