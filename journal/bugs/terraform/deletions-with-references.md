# Deletions of public addresses, NATs and subnets failed, or only seemed to succeed

Independent testers found three cases.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A NAT left the state, but still existed. | Its write also updated ports by name. One was renamed meanwhile, and `not_found` was taken for the NAT's absence. | That write is repeated with fresh reads. | `TestRenamedReferrerIsNotTakenForTheAbsenceOfItsTarget` |
| An address with `count = 0` could not be removed. | Its plan waited for that of a port, which Terraform makes only afterwards. | A port that is planned later adds itself to a file in `.terraform`, which has the plan's ID. | `TestCountedPublicAddressIsRemovedWithItsReference` |
| A subnet's deletion was not retried in a tenant with a load balancer. | The provider matched the refusal's text. | It matches the field and the code. | `TestSubnetChangeOutlastsAConcurrentPortUpdate` |

The provider that applies is another process, and gets only the deletion's own private state, so nothing in the plan can carry the later ports. The plan still waits 15 s for them,
because a saved plan may be applied without that directory.
