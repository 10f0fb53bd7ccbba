# A repeated flag dropped its earlier value

Found by a model testing the clients. `--protocol tcp --protocol udp` denied only UDP, and `--target-tag web --target-tag ""` was accepted.

**Cause.** Only a flag's final value was checked, and only by commands that connect to a controller or an agent.

**Fix.** Every occurrence is recorded. All commands but daemons refuse an empty value or element, and a second, different value of a flag that is no list. `--config`, `--output` and `--timeout` may be overridden, as wrapper scripts do. `token create --host` takes `--tenant` as a list.

**Test.** `TestFlagValues`.

**Cost.** A script that overrides another flag now exits with 2.
