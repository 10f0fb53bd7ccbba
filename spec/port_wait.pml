/*
 * WaitForVersion with ports: once it says in_force, no later packet of the port is delivered under an earlier version. The rule
 * is in internal/controller/catalog/port_waits.go and internal/controller/waits/former_owners.go.
 *
 * A tenant has two ports on two hosts. Each write moves or renames a port, or changes the receiver of a private address, a
 * public address or a route, or turns a routed address into one of a subnet. Hosts apply versions at any time, or never. No
 * gateway or uplink is trusted: a packet may follow any version that neither of its hosts has passed, and that no default wait
 * has ruled out. in_force.pml proves that wait, and here it is the variable tenantVersion. The source of a packet for a public
 * address is the outside. Not modelled: load balancers and NAT blocks, which are further addresses of a port, and epochs.
 *
 * Bound: MAX_VERSION. Each MUTATION_* removes one condition. WITNESS_LAGGING_HOST asserts that every wait needs both hosts.
 */
#ifndef MAX_VERSION
#define MAX_VERSION 3
#endif
#define NOBODY 2
#define ANY_HOST 2
#define PRIVATE 0
#define PUBLIC 1
#define ROUTED 2 /* It is in a subnet while hasSubnet is set, and follows the route otherwise. */
#define DESTINATION_COUNT 3
#define BIT(index) (1 << (index))
#define HAS_BIT(set, index) (((set) >> (index)) & 1)

/* The release of a write has a bit set of destinations. Its port and host mean nothing unless isPending is set. */
typedef Version {
  byte receivers[DESTINATION_COUNT]; byte portHosts[2]; bit hasSubnet;
  bit isPending; unsigned port : 2; unsigned host : 2; unsigned destinations : 3
}

Version versions[MAX_VERSION + 1];
byte head, tenantVersion, hosts[2]; /* The hosts' reported versions. */
bit namedPort; /* The port that has the name of the request. */
bit awaitedPort, isInForce;
byte awaitedVersion, awaitedReleases; /* The latter is a bit set of versions. */
bit hasStarted, needsTenant;
hidden byte i, j, held, isSettled;

#define CURRENT versions[head]
#define IS_NEXT_HOP(port) (!CURRENT.hasSubnet && CURRENT.receivers[ROUTED] == port)
#ifdef MUTATION_NO_PUBLIC_ADDRESSES
#define HAS_PUBLIC(port) 0
#else
#define HAS_PUBLIC(port) (CURRENT.receivers[PUBLIC] == port)
#endif
#define DESTINATIONS(port) ((CURRENT.receivers[PRIVATE] == port) << PRIVATE | HAS_PUBLIC(port) << PUBLIC | \
  (CURRENT.hasSubnet && CURRENT.receivers[ROUTED] == port) << ROUTED)

inline beginWrite() {
  head++; CURRENT.hasSubnet = versions[head - 1].hasSubnet;
  for (i : 0 .. DESTINATION_COUNT - 1) { CURRENT.receivers[i] = versions[head - 1].receivers[i] }
  for (i : 0 .. 1) { CURRENT.portHosts[i] = versions[head - 1].portHosts[i] }
}
inline releasePort(changed) {
  CURRENT.isPending = 1; CURRENT.port = changed; CURRENT.host = CURRENT.portHosts[changed]; CURRENT.destinations = DESTINATIONS(changed)
}
/* The new receiver changes too, but its release concerns only its own host. */
inline setReceiver(destination, receiver) {
  beginWrite();
  if
  :: CURRENT.receivers[destination] != NOBODY && (destination != ROUTED || CURRENT.hasSubnet) ->
     held = CURRENT.receivers[destination]; releasePort(held)
  :: else
  fi;
  CURRENT.receivers[destination] = receiver
}
inline findReleases() {
  awaitedPort = namedPort; awaitedReleases = 0;
#ifndef MUTATION_NO_NEXT_HOPS
  needsTenant = IS_NEXT_HOP(awaitedPort);
#endif
  for (i : 1 .. head) {
    held = versions[i].destinations & DESTINATIONS(awaitedPort);
#ifndef MUTATION_NO_FORMER_HOSTS
    held = held || versions[i].port == awaitedPort;
#endif
    awaitedReleases = awaitedReleases | (versions[i].isPending && held) << i
  }
}
#define HAS_SETTLED(index) (tenantVersion >= index || versions[index].host != ANY_HOST && hosts[versions[index].host] >= index)

#define WRITE_OF_PORT(port) \
  :: d_step { head < MAX_VERSION -> beginWrite(); releasePort(port); CURRENT.portHosts[port] = 1 - CURRENT.portHosts[port] } \
  :: d_step { head < MAX_VERSION && CURRENT.receivers[PRIVATE] != port -> setReceiver(PRIVATE, port) } \
  :: d_step { head < MAX_VERSION && CURRENT.receivers[PUBLIC] != port -> setReceiver(PUBLIC, port) } \
  :: d_step { head < MAX_VERSION && CURRENT.receivers[ROUTED] != port -> setReceiver(ROUTED, port) }

init {
  d_step { versions[0].portHosts[1] = 1; for (i : 0 .. DESTINATION_COUNT - 1) { versions[0].receivers[i] = 1 }; skip }
  do
  WRITE_OF_PORT(0)
  WRITE_OF_PORT(1)
  :: d_step { head < MAX_VERSION -> beginWrite(); releasePort(namedPort); namedPort = 1 - namedPort }
  :: d_step { head < MAX_VERSION && !CURRENT.hasSubnet -> beginWrite(); CURRENT.hasSubnet = 1; CURRENT.receivers[ROUTED] = NOBODY;
#ifndef MUTATION_NO_SUBNETS
       CURRENT.isPending = 1; CURRENT.port = NOBODY; CURRENT.host = ANY_HOST; CURRENT.destinations = BIT(ROUTED)
#endif
     }
  :: d_step { hosts[0] < head -> hosts[0]++ }
  :: d_step { hosts[1] < head -> hosts[1]++ }
  :: d_step { tenantVersion < head -> tenantVersion++ }
  :: d_step { !hasStarted -> hasStarted = 1; awaitedVersion = head; findReleases(); skip }
#ifdef MUTATION_SECOND_LOOKUP_BY_NAME
  :: d_step { hasStarted && !isInForce && namedPort != awaitedPort -> awaitedReleases = 0 }
#endif
  :: d_step { hasStarted && !isInForce ->
       isSettled = hosts[versions[awaitedVersion].portHosts[awaitedPort]] >= awaitedVersion && (!needsTenant || tenantVersion >= awaitedVersion);
       for (i : 1 .. awaitedVersion) { isSettled = isSettled && (!HAS_BIT(awaitedReleases, i) || HAS_SETTLED(i)) }
       isInForce = isSettled;
#ifdef WITNESS_LAGGING_HOST
       assert(!(isInForce && awaitedVersion == MAX_VERSION && !tenantVersion && !hosts[1]));
#endif
       skip }
  :: d_step { isInForce ->
       for (i : 0 .. MAX_VERSION) {
         if
         :: i < awaitedVersion ->
            held = versions[i].portHosts[awaitedPort];
            assert(i < tenantVersion || i < hosts[held]); /* The port sends and receives nothing at version i. */
            for (j : 0 .. DESTINATION_COUNT - 1) {
              if
              :: versions[awaitedVersion].receivers[j] == awaitedPort && versions[i].receivers[j] != NOBODY ->
                 held = versions[i].portHosts[versions[i].receivers[j]];
                 assert(i < tenantVersion || i < hosts[held]) /* Nor does another receiver of its destinations. */
              :: else
              fi
            }
         :: else
         fi
       }; skip }
  od
}
