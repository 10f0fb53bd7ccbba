# Terraform deleted ports with new labels before it validated their successors

**Found by** a model reviewing the provider. Three ports got a new label without a `moved` block, and one address for all. The apply deleted three ports and created one.

**Cause.** Terraform plans that as unrelated deletions and creations. Each creation had its dry run, but only a replacement's deletion [validated the plan's result](terraform-plan-validation.md).

**Fix.** Every planned deletion keeps the name of the plan's record. It validates the plan if the record has a creation of the same kind, tenant and name.

**Test.** `TestPortWithANewLabelIsValidatedBeforeItsDeletion`. `TestDestroyIgnoresTheCreationsOfItsConfiguration` guards `destroy`, which first plans the configuration, so only creations of the deletion's own provider process count.

**Mistake.** The validation delayed the deletion, which had nearly always preceded the concurrent creation. A model testing the fix lost the port of a valid plan in 10 of 10 applies. A creation now waits for a namesake's deletion that has begun (`TestCreationOutlastsTheValidationOfItsNamesakesDeletion`).

**Alternatives.** Validating a deletion beside any creation would refuse valid plans, such as one that enrolls a host, creates a port on it and deletes another port. Refusing a new label would refuse plans that a2b6ac0 applies.

**Open.** A valid creation that precedes the start of the deletion fails with `already exists`, and the deletion still happens, as at a2b6ac0. A second apply creates the port (`TestKnownIssuePortWithANewLabelIsCreatedBeforeItsDeletion`). A creation that waited would hold one of Terraform's ten workers, so ten of them would block the deletions.

**Cost.** Such a plan lists its tenants once. A plan with a deletion reads its record once.
