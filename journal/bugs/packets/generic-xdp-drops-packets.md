# A gateway with AF_XDP on a bridge dropped most packets of a burst

**Found by** a model testing the packet path: 249 of 280 datagrams were dropped as `authentication`.

**Cause.** For a driver without XDP the kernel runs the program after receive offload. The gateway took a frame of several datagrams for one, and AF_XDP does not give their length.

**Fix.** The program is attached only in driver mode, so the gateway refuses such an interface at its start. Turning off receive offload on the gateway's socket was rejected,
because settings of the lower device turn it on again.

**Test.** `TestInterfaceWhoseDriverLacksXDPIsRefused`.

**Cost.** Such a gateway must run without `--xdp-interface`.
