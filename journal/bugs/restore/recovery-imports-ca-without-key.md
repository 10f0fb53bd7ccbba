# A recovery imported a new CA without its key

A model testing the operator's tools ran `ca add` while the later survivors were down, and recovered with `--revocations-from`. After `ca activate`, no certificate
could be issued. The certificate policy is part of the packet key set and was imported with it; the CA's key is stored beside that and was not.

The epoch's payload now has the key that matches the policy's newest CA. No result depends on it, so this needs no feature version.
The test is `TestImportedAuthorityHasItsKey`. The cost is that the manifest, which already held packet keys, holds that key too.

A model testing that fix found that a survivor on a2b6ac0 ignores the imported key. `ca activate` therefore proposes it again, in a field that a2b6ac0 applies.
That was checked on processes of both releases. Its test is `TestActivationOfAnAuthorityRepeatsItsKey`.
