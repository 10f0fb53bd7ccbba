# Keeping replicas of different builds equal

The log holds requests, and every replica validates them. The first release dropped a field that it did not know and refused an
unknown operation, so one upgraded controller was enough to make replicas differ. Any change of a default or a validation rule did the same, also in a replay.

| Option | Assessment |
|---|---|
| Log the resolved change instead of the request | Followers would not validate, but old logs still need the old rules, and the leader would have to execute before it commits. Not built. |
| Read the version from the system shard while applying | Shards are not ordered with each other, so replicas would switch at different entries. |
| Put the version in every entry | Chosen. The field already existed as the format version, so the first release stops at the first entry of version 2. |

A shard uses the highest version that it has applied. `feature.Schema` lists the fields of version 1, so a new field is gated without anyone remembering to.

The first rule raised the version when all linked members supported it. A rolling upgrade from the released binary showed that old frontends and
gateways cannot link, so none was counted. The hub now completes their handshake and counts them while they keep dialing.

## State hashes

Each replica hashes its changes and proposes the hash every 10 s, so the comparison needs no new protocol. With two differing replicas nobody knows
which is wrong, so a replica stops only when it differs from a majority. The hash covers changes, not memory: damage shows when it alters a change.

The sizes of retained results decide when they expire. A build that changes an error message or a result field without a new version could
therefore answer an attempt that is over 50 s late differently from the others. The hash would report that.
