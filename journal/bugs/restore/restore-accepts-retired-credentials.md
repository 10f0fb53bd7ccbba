# A restore accepted credentials of a retired CA

**Found by** a model testing the operator's tools. With a credentials directory from before the CA's replacement, `cluster restore` exited with 0, and the cluster was unusable.

**Cause.** A controller adopts only a policy that a CA it trusts has signed. The command did not check that.

**Fix.** It refuses if the policy of the backup or of `--revocations-from` fails that check. If both predate the replacement too, nothing that it reads shows one.

**Test.** `TestRestoreRefusesCredentialsOfARetiredAuthority`.

**Cost.** Every restore now loads shard 0.
