# CNI `ADD` does not wait for the former owner of its address

**Raised by** a model reviewing the code, as a twin of [`port create --wait`](../waits/port-create-wait-ignores-former-owner.md). It is no wrong answer, and nothing changed.

That command printed `in_force`, which promises that the change binds every later packet. `ADD` promises that the container is reachable, and waits for its host and the gateways. After that, the only packets that can miss the container follow a direct rule between two other hosts, neither of which has the former owner's deletion. The [guarantees](../../../docs/guarantees.md) keep that rule in force while both are cut off, and promise no reachability from such a host. The deletion's own wait names both.

**Alternative.** With the wider wait, a dead host would fail every `ADD` of its tenants until it is fenced: allocation reuses the lowest free address, and so would each retry.

**Since then** every wait for ports follows [one rule](../../decisions/port-wait-rule.md), and `ADD` reads `ports_reachable` instead of `in_force`.
