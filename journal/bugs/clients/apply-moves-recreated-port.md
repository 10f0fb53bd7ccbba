# `apply` moved a recreated port back

Found by a model testing the clients. An edit of a rule moved a port, which a scheduler had recreated elsewhere, to its old host.

**Cause.** The fingerprint had the generation, which starts again with each port, but no ID.

**Fix.** It has the ID. In an older export, a port bound after the export's version counts as changed. The write also has `expected_tenant_id` and each resource's `expected_id`, which covers `--ignore-concurrent-writes`.

**Test.** `TestApplyBesideOtherWriters/RecreatedPortIsKept`.

**Alternatives and mistakes.** Storing only the highest port ID misses a port that is recreated between two pages. With IDs, a copied tenant has an equal export (`TestExportRoundTrips`) only if its ports are created in the same order, so creations are sorted by MAC.

**Correction.** A model testing this fix found that a port which the previous release's `apply` had bound counted as recreated. The version is now compared only for unchanged entries of the export (`TestFingerprintWithoutAnID`).

**Format version 1.** Its fingerprint has neither hosts nor IDs, so a port that was recreated elsewhere with equal fields looked like an edit of its host. It does cover the MAC, and a default MAC is derived from the ID. Such an export now moves or deletes a bound port only if that has its own default MAC (`TestVersion1ExportKeepsARecreatedPort`). Any other port needs a new export or `--force`.

**Cost.** The previous release's `apply` takes every port of a new export for changed: it keeps them, and refuses edits of them.
