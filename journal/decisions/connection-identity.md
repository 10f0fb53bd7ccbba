# An entry is one connection

## Records

A record has 52 bytes and no spare field. Release 5 refuses a whole chunk of a handoff for one unknown format version, and a slot of `connections.1` has a fixed length.

| Option | Consequence |
|---|---|
| A longer record and a file `connections.2`, after finalization | The fixes would wait for finalization, and the agent would need both formats and a conversion. Not built. |
| The unused bytes of IPv4-mapped addresses | Release 5 takes them for part of the address, and IPv6 has none. Not built. |
| **A second record, which release 5 takes for an expired connection** | Chosen. It needs no feature version. Release 5 skips it in a handoff and deletes it at its start, so no stale one survives a rollback. A digest ties it to its base. |

An entry without its extension must stay usable, because every record of release 5 is one.
