# A restore returned a reused address to its former tenant

Known from a check of public addresses. After a restore, only the audit log showed that an address had gone to another tenant, and a cluster with one controller had lost that log too.

**Cause.** Nothing outside the controllers remembered the end of a reservation.

**Fix.** An uplink saves the IDs of all reservations when it acknowledges a version, and when an address becomes free. After a restore it reports each held reservation that is older than that record and missing from it. It acknowledges no confirmed pool until the controllers have released those.

| Option | Result |
|---|---|
| Record only the unreleased reservations | A restore that undoes a mistaken deletion would lose the tenant's addresses, although they were still in quarantine. Rejected. |
| Record the end of each quarantine | It depends on clocks, and on every way in which a quarantine can end early. Rejected. |
| Replace the record in any new epoch | A restore of a too old backup would make the later backup's addresses look ended. The record therefore stays until a pool is confirmed. |

The file now names its cluster. A tester had found that one from an earlier cluster kept the uplink closed. Another had found that `status` was clean while a full disk blocked an uplink's acknowledgements; the uplink now reports that, and why it is closed.

**Tests.** `TestRestoredAddressWaitsForTheOperatorAndEveryUplink`, which used to expect that the former tenant gets the address; `TestRestoreRevertsOnlyTheReleasesOfAddressesInQuarantine`, `TestRecordOfAnotherClusterIsIgnored` and `TestStatusNamesAnUplinkThatCannotSaveItsRecord`.

**Corrections.** A tester of this fix found four errors. An uplink that was enrolled after the confirmation was never asked, and opened; it now stays closed until the release, and the controllers ask each new uplink (`TestUplinkThatIsEnrolledAfterTheConfirmationReleasesAReusedAddress`). A record that could not be saved was dropped, although a quarantine ends without an acknowledgement; it now stays in memory (`TestUplinkWithAFailedDiskStillReportsARevertedReservation`). The released reservation entered the next record, so a second restore returned the address; an ended one is now never added. And a tenant that had got its own address again from the quarantine lost it, because its first reservation had ended. The record now also has a hash of each address with its tenant (`TestRestoreKeepsAnAddressThatOnlyItsOwnTenantHasReservedAgain`).

**Cost.** `uplink.json` has a new format, with 45 bytes per address. Each release ignores the other's file, and then opens only with a quorum. A save of 65,536 addresses takes 47 ms (`BenchmarkRecordReservations`), off the packet path.

**What remains.** An uplink that the restored cluster neither lists nor reaches sees an outage. A reviewer noted that the other uplinks know it, so the record now has their names, and the first confirmation is refused while a gateway that answers names a missing one (`TestConfirmationNeedsTheUplinksOfTheDiscardedWrites`). A tester found that a new pool erased the names, so a creation is checked too. A deleted uplink kept naming uplinks that were long gone, so it now keeps its record current (`TestDeletedUplinkKeepsItsRecordCurrent`). It goes unnoticed if none of those answers. An uplink that crashes within about 100 ms of an address becoming free may lack that in its record, and so may one that restarts with a disk that has failed since the release.
