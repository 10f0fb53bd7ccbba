# Files and backups that undo later changes

## `apply` of an old export

An export, edited and applied after a VM had moved and another had booted, moved the first back and deleted the second.

| Option | Drawback |
|---|---|
| Refuse to delete or move bound ports | Still removes a rule or a tag that somebody added meanwhile |
| Record the tenant's version in the export | A tenant whose VMs boot continually could never apply a file |
| Merge: skip the sections that the user did not edit | Applying an export to undo a mistake would silently do nothing |
| **Record a fingerprint of each section** | A second edit of the same file needs a new export, or `--force` |

We chose the last, and the first for files without fingerprints.

Version 3 of the YAML library refuses the valid `[::/0]` and `"\/"`; version 4 reads them. Both ignore unknown tags, so `protocol: !tcp` was an empty
protocol. `yamlfile` walks the document beside the target type before decoding, which also lets its errors name fields instead of Go types.

## A restore from before a revocation

A restore reinstated fenced hosts, revoked tokens and retired keys. Repeating the revocations afterwards leaves a time in which they work. So the restore
replays shard 0 from a surviving directory, and puts the difference into the entry that starts the epoch. It replays uncommitted entries too, because a
follower learns of a commit late, and one revocation too many is safe.

My first version applied the difference after the epoch had raised all versions. The old key set then looked newer than the imported one, and stayed.
