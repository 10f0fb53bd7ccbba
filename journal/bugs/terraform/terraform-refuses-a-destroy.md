# Terraform refused a destroy because of a replacement that it would not make

**Found by** a model testing the clients. With a tainted port on a cordoned host, `tofu destroy` failed with `the replacement of "db" would fail after its deletion`. a2b6ac0 destroyed it.

**Cause.** A destroy first refreshes by planning the configuration, and that plan's dry run failed.

**Fix.** The provider reads the command line of the Terraform process, because the plugin protocol does not name the mode. A destroy sends no dry runs. Nor does `refresh`, which another model found to be refused in the same way.

**Test.** `TestDestroyIgnoresAReplacementThatWouldFail`.

**Alternatives.** If plans only warned, a refusal would come at the port's deletion, after that of the resources which depend on it.

**Cost.** None. Without `/proc`, the destroy is still refused.
