# A port's change gave a namespace another source address

**Found by** a model testing the packet path, in three forms.

| Effect | Cause | Fix |
|---|---|---|
| A guest sent from its own secondary IPv4 address, and lost every packet | The kernel promotes the first secondary of a deleted primary address | After a growth, that primary stays beside its new prefix length. After a replacement, the other secondaries are added again behind the port's address, each held as a /32 meanwhile. |
| A port with four IPv4 addresses lost packets in each growth | The old prefixes were deleted in a map's order, so a secondary was promoted briefly | The primary is added first and deleted last. |
| A deprecated IPv6 address became the source | Adding an existing address resets its lifetimes | An existing address is only marked. |

**Tests.** `TestGuestsSecondaryAddressNeverBecomesItsSource`, `TestGrowthDeletesThePrimaryAddressLast`.

**Cost.** A guest that monitors its addresses sees its secondary ones deleted and added when the port's address is replaced.
