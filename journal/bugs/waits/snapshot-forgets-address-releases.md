# A snapshot forgot which addresses a host had released

**Found** by a model reviewing [the wait for former owners](port-create-wait-ignores-former-owner.md); a model testing the core showed the second effect on processes.
After a controller had loaded a snapshot, `port create --wait` could say `in_force` while cut-off hosts still delivered the address to its former owner. And a dead
host's departure failed the wait for every address, which a2b6ac0 did not do.

**Cause.** Snapshots had the departures, but not their addresses, nor those that a port gave up without leaving its host.

**Fix.** The catalog's chunks carry the releases, in a field that a2b6ac0 skips, so this works before finalization. A wait counts only hosts with a matching release. A
departure in an older snapshot gets a release of every address, which a later departure no longer hides.

Two twins are fixed with it. A replay of the log brought back releases that a dead host had long saved, and over 1,024 of them stood for every address; a release now has
its exact log index, and ends with its logged departure. And a new epoch kept the previous one's indexes.

**Tests.** `TestSnapshotKeepsAddressReleases`, `TestSnapshotAndEpochKeepTheReleasedAddresses`, `TestDepartureInAnOldSnapshotReleasesEveryAddress`,
`TestLoggedSettlementEndsAddressReleasesWithoutAClaim`, `TestClaimPrunesOnlyTheAddressReleasesThatItCovers`.

**Open, by choice: a snapshot that a2b6ac0 wrote.** It is the same whether or not `port update` changed an address before it. So a wait either counts every host that has been
away since, for every address, or none. It counts none, since one dead host would otherwise fail every boot of its tenants
(`TestKnownIssueOldSnapshotLacksTheAddressThatAnUpdateReleased`).

**Cost.** About 50 bytes of a snapshot per pending release.
