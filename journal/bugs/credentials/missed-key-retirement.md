# A host that missed a key's retirement was not reported

**Found by** a model testing the operator's tools. `key rotate` exited with 0 while a host that was cut off during the last step still accepted the old key.

**Cause.** The status listed missing acknowledgements only while they blocked a step, and no step follows `retire`.

**Fix.** Between rotations the status lists them as `pending_hosts` and `pending_gateways`. The command waits for them, and after its timeout names them and exits with 5.
The `blocking_` fields were not reused, because earlier commands would then refuse to start a rotation.

A cut-off host cannot be told, so it accepts the old key until it returns or is switched off.

**Tests.** `TestHostThatMissesTheRetirementOfAKeyIsReported`, `TestRotationNamesAHostThatMissesTheRetirement`.

**Cost.** `key status` queries the frontends between rotations too, and takes 250 ms while a gateway is behind.
