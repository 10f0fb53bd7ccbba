# Terraform, `fathom apply` and CNI beside failures and other writers

The three tools gave wrong answers when a host was down, a name was reused, a file was cut off or the tenant was busy. The principle
of the fixes: what a plan or a file shows is what happens, a retry is harmless, and a host's credential reaches only that host.

## A saved write with a pending host

An error from a provider's `Create` taints the resource, so the retry deleted a new deny rule and then failed.

| Option | Result |
|---|---|
| An error without state | The retry fails with "already exists". |
| A warning on creation, an error on update | One dead host stops every dependent resource. |
| A warning, and the attribute `in_force` | Chosen. `false` makes the next plan an update that only waits. A postcondition restores the error, and a test shows that it taints nothing. |

The wait ends once only disconnected hosts are pending. A deletion has no state left in which to keep its version, and an error
would stop a replacement halfway, so it only warns.

## Identity

Reading the ID before a write by name leaves a race, and `expected_version` fails under Terraform's own parallelism. The API therefore has
`expected_id` and `expected_tenant_id`. The first version compared the ID of the operation's result; a test showed that a validation error
against the wrong resource then came first, so the check moved to the lookup.

A provider cannot add resources to a plan, so `-replace` of a tenant cannot show children that refer to it by name. It is refused
unless the tenant is empty. A reference by `id` cascades. Plan-time validation runs the controller's catalog on an empty shard; a dry run
on the cluster would refuse resources whose dependencies are in the same plan.

## Successive edits of an export

The second edit conflicted with the first, because both differ from the export.

| Option (compared by reasoning) | Why not |
|---|---|
| Rewrite the fingerprints in the file | An open editor writes the old ones back. |
| Find one's own writes in the audit log | Two copies of one export look alike, so one author deletes the other's rule. |
| A record in the cache directory, by cluster, tenant and path | Chosen. Its loss only causes a refusal. Pipes get none. |

Ports have a fingerprint each, because a scheduler changes some port all the time and a section's fingerprint never matched. Unedited ports
keep the changes of others, with a warning. Rules do not merge: exit 0 with a firewall that differs from the file would be a wrong answer.

The write was conditional on the version at which a read of all ports began. It now reads again only what it changes.
With 40,000 ports and two port creations a second, an export takes 2.3 s and an apply 1.5 s (one run each, on shared cores). The old export
succeeded in that run, but fails in the test with 20,000 ports and 20 writes a second.

## Large files

The YAML library offers no event stream, and its depth callback does not see scalars. Counting indicator bytes bounds the tree before it is built.
A 30 MB list of empty ports took 54 s and 5.5 GB; it is now refused in 0.3 s and 108 MB. The same list just under the limit takes 6.7 s and 852 MB
(one run each, on shared cores).

## CNI

The agent's packet socket sees a frame before the ingress qdisc, which is where the `bandwidth` plugin shapes egress. Making room for that plugin
would have turned its "file exists" into a limit that does nothing (by reading). `fathom-cni` implements the capability itself.

`DEL` knows its interface by an alias. Deleting by name would remove another network's `eth0` in the `DEL` that follows a refused `ADD`.
A host token's deletions are checked in the state machine, because a move can precede them in the log.
