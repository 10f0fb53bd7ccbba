# An AF_XDP gateway could not restart at once

**Found by** a model testing the packet path, as a lead. A test that closes and opens the device failed in five of five runs with `bind: device or resource busy`.

**Cause.** The kernel frees a closed socket's queue in a work item, after the process has exited. A gateway that started before then exited with an error.

**Fix.** `openSocket` retries a busy queue for 3 s. The kernel offers no event to wait for.

**Test.** `TestDeviceOpensImmediatelyAfterItsPredecessorHasClosed`.

**Cost.** A second gateway on an interface that is in use fails 3 s later.
