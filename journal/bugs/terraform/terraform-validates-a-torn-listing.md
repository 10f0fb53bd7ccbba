# Terraform refused a replacement because of two ports outside its plan

**Found by** a model testing the clients. In a tenant with 5,000 ports, of which another client replaced 20 per second, 5 of 60 renames of Terraform's one port were refused with `addresses "…": is in use by port …`.

**Cause.** The [validation](terraform-plan-validation.md) lists the tenant in pages, which have different versions. A freed address is reused at once, so two listed ports had the same one.

**Fix.** The validation ignores the refusal of a resource that the plan leaves unchanged, except that of a route inside a subnet.

**Test.** `TestValidationIgnoresConflictsAmongListedResources`.

**Cost.** None.
