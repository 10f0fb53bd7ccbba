# A reused TAP device gave a tenant another tenant's packets

**Found by** a model testing the packet path. A VM manager kept a TAP descriptor open between two VMs. The second VM read 100 packets that had been written for the first one's tenant.

**Cause.** Detach and adoption set the link down. That resets the qdisc, but not the ring of each open descriptor.

**Fix.** The kernel resizes those rings to the transmit queue length, so the agent sets that to 0 and back while the link is down. It does so at detach and again at adoption, because an earlier agent or a crash may have skipped the first. If it fails, the attachment is refused. Held packets, fragments and connections belong to a tenant and a port ID, and the MAC table to one attachment, so none of them reaches the next one.

**Test.** `TestReusedTAPHasNoPacketOfThePreviousTenant`.

**Rejected.** Refusing every device with an open descriptor would break the documented adoption of a running VM's device.

**Cost.** Adopting such a device drops the frames that its VM has not read. Frames that a hypervisor has already read are beyond the agent's reach.
