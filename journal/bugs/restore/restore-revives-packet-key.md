# A second restore brought back a retired packet key

A model trying public bug reports restored an older and then a newer backup. The fenced host's packets were delivered again. Key sets were compared by version,
and the first restore had raised that of the retired key.

The [ledger](restore-invents-revocations.md) now has the fingerprint of each retired key, and the epoch takes the newest set that has none of them. Key IDs would not do,
because each history numbers its own; they are used only for rotations that an earlier release did not record. If two histories have rotated independently, each may
have excluded a host that has seen the other's key, so the epoch gets a new one. Hosts then lose packets until they have reloaded.

Payloads of separately prepared survivors can be applied in any order from feature version 4.

The tests are `TestRandomRestoresNeitherUndoNorInventARevocation`, `TestIndependentRotationsGiveANewKey` and `TestOlderPayloadUndoesNothing`.
