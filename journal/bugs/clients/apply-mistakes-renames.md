# `apply` mistook renames for other changes

Independent testers found three results of comparing resources by name.

| How it showed | Fix |
|---|---|
| A subnet's rename recreated its load balancers at other addresses, so clients of one reached another's backends. With a wider prefix too, it deleted the subnet. | Subnets are matched by network address first, and the current references follow that match before they are compared. |
| A port that the user removed and another writer renamed was kept, and `apply` reported success. | The baseline has the highest ID of its ports. If a removed port is absent and an unknown port is that old, `apply` refuses. |
| Another writer's rename of a next hop made every edit fail. | The port is recognized by its MAC, and the file's routes follow it. |

Refusing whenever a removed port is absent and an unknown one exists was rejected: each repetition of an apply beside a VM scheduler would fail. An ID in each fingerprint would make
exports unreadable for release 5, which ignores the new key. A second tester showed that its exports and applies leave that ID too low. So the bound version and the
fingerprint count too, which miss only a port of that release that was also moved or changed (`TestRenameIsFoundAlthoughRelease5HasNotRaisedTheLastPortID`).

The tests are `TestApplyKeepsTheAddressesInARenamedSubnet` and `TestApplyRecognizesPortsThatAnotherWriterHasRenamed`.
