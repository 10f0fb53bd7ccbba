# A killed agent took seconds to exit

**Found by** a model testing the packet path. With 251 attachments, guests lost packets for 8 s, because no new agent can start before the old one has exited.

**Cause.** The release of a packet socket waits for an RCU grace period, and an exiting process releases its files one after another.

**Fix.** Each socket is also registered with an otherwise unused `io_uring`, whose files the kernel releases in the background. The process exited in 0.1 s, and the loss lasted 0.5 s.

**Test.** `TestKilledProcessDoesNotWaitForItsSockets`.

**Rejected.** A helper process that holds the sockets can be killed with the agent. One socket for all devices would let a guest fill the others' queue. Descriptors in flight on a Unix socket are collected, on older kernels, by whichever process closes such a socket next.

**Cost.** A descriptor and a few pages per attachment. Where `io_uring` is disabled, the exit is as slow as before.
