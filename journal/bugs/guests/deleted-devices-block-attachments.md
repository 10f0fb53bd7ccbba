# Deleted namespaces delayed other tenants' attachments

**Found by** a model testing the packet path. After 200 namespaces were deleted, another tenant's `port attach` took 5 s.

**Cause.** Closing a packet socket takes about 30 ms. The agent closed them one by one, under the mutex of all attachments. Many `port detach` calls had the same effect.

**Fix.** An attachment ends under the lock of its port only, and those of deleted devices end concurrently. The shared mutex remains for creating a device and for releasing an adopted one.

**Test.** `TestAttachmentsOfDeletedDevicesEndIndependently`.

**Cost.** One short-lived thread per deleted device.
