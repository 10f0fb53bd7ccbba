# Hosts that suspected their working gateways lost packets to a dead one

**Found by** a model running fresh seeds on 32 uncontended cores.

```sh
fathom-bench run workloads/faults.yaml --scale 0.02 --duration 120s --seed 5520917
```

0e6caa5 lost 33 and 25 packets in two valid runs, and a2b6ac0 lost 37 in one. Nearly all that were listed were sent within half a second from 108.7 s on, between many different hosts.

**Cause.** A gateway failed, and a frontend fell silent within 0.5 s. I first guessed that hosts noticed that silence too late. A build that logged each packet's gateway showed two other causes:

- A silent frontend makes a host suspect the gateway of its zone, and an idle host keeps a suspicion until its next packet or check. After two such silences, both working gateways were
  suspected. The host sent its next packet to the dead one as a fallback, although the probes that this packet caused were answered at once.
- In a shorter workload, a flow of 200 packets/s started before its host had checked the dead gateway. The host kept four packets to send them again, and lost the next 23.

**Fix.** A host also keeps the packets that it sends to a fallback. If that has not answered after 50 ms and another gateway has, they are sent again. It keeps up to 256, at the price of one probe for all.

With that, one run lost 6 packets, and the next, which logged, none. The earlier logs had hosts whose probe budget was spent, and those can send nothing again. So the fallback is now the gateway
with the oldest suspicion, and a pool that ranks a gateway last counts as one.

The next run lost 2, of which the one that was read came 40 ms after the frontend had resumed. By reading, such a frontend's first tick ended the precautions before it knew of the dead
gateway. They now last until each gateway has answered. The run after that passed.

**Tests.** `TestSparseFlowsLoseNothingWhenAFrontendResumesWithoutNewsOfAGateway`, `TestFallbackIsNotTheGatewayThatThePoolHasSinceRankedLast`, `TestPacketToAFallbackGatewayIsForwardedOnce`, `TestBusyFlowThatStartsBesideASilentFrontendLosesNothing`.

**Cost.** A packet can arrive twice if its gateway was only slow.

The requests after a silence first had the short timeout. With that, one invalid run of `many-gateways.yaml` at 1,250 datagrams/s, seed 469904567, became congested: 9 suspicions and 5,943 lost packets.
Its machine was short of CPU time, so the cause is not established. With the long timeout, three valid runs of that seed passed with 5 to 16 duplicates and 0 or 1 suspicions; b8fcfed had none of either.
