package core

import (
	"hash/maphash"
	"net/netip"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
	"fathom.example/fathom/internal/network/geneve"
)

// verdictCacheSize is a power of two, or 0 for no cache. An entry takes 128 bytes.
const verdictCacheSize = 0

// verdictCache holds the verdicts of permitted IPv4 packets, each until its tenant or the registry changes.
type verdictCache struct {
	entries  []cachedVerdict
	checksum uint64
}

type verdictKey struct {
	tenantID, version uint64
	source            geneve.Binding
	addresses         [2][4]byte
	traffic           policy.Traffic
}

type cachedVerdict struct {
	key                      verdictKey
	version, registryVersion uint64
	destination              geneve.Binding
	tenant                   *model.Tenant
	nextHop                  [4]byte
	nextHopPort              uint16
	flags                    geneve.Flags
	isRouted                 bool
	_                        [15]byte
}

var verdictSeed = maphash.MakeSeed()

func makeVerdictKey(r *request) (key verdictKey, isCacheable bool) {
	if !r.sourceAddress.Is4() || r.quoted.RemoteAddress.IsValid() {
		return key, false
	}
	addresses := [2][4]byte{r.sourceAddress.As4(), r.destinationAddress.As4()}
	return verdictKey{r.tenantID, r.version, r.source, addresses, r.traffic}, true
}

// lookUp sets cached in each cacheable job, and isCached and verdict in those that hit.
func (c *verdictCache) lookUp(state *model.State, jobs []job) {
	if c.entries == nil {
		c.entries = make([]cachedVerdict, verdictCacheSize)
	}
	for index := range jobs {
		current := &jobs[index]
		current.cached = nil
		if key, isCacheable := makeVerdictKey(&current.request); isCacheable {
			hash := maphash.Comparable(verdictSeed, key.addresses) + key.source.PortID*0x9e3779b97f4a7c15>>32
			current.cached = &c.entries[(hash+uint64(key.traffic.Service.Port))&uint64(len(c.entries)-1)]
		}
	}
	for index := range jobs {
		if entry := jobs[index].cached; entry != nil {
			c.checksum += entry.key.version + entry.version
		}
	}
	for index := range jobs {
		if entry := jobs[index].cached; entry != nil && entry.tenant != nil {
			c.checksum += entry.tenant.Version()
		}
	}
	for index := range jobs {
		current := &jobs[index]
		entry := current.cached
		key, _ := makeVerdictKey(&current.request)
		current.isCached = entry != nil && entry.key == key && entry.version == entry.tenant.Version() &&
			entry.registryVersion == state.Registry.Version()
		if current.isCached {
			current.verdict = verdict{
				isRouted: entry.isRouted, flags: entry.flags, version: entry.version, destination: entry.destination,
				nextHop: netip.AddrPortFrom(netip.AddrFrom4(entry.nextHop), entry.nextHopPort),
			}
		}
	}
}

func storeVerdict(state *model.State, decided *job) {
	if v := &decided.verdict; decided.cached != nil && v.nextHop.Addr().Is4() {
		key, _ := makeVerdictKey(&decided.request)
		*decided.cached = cachedVerdict{
			key: key, version: v.version, registryVersion: state.Registry.Version(), destination: v.destination,
			tenant: state.GetTenant(key.tenantID), nextHop: v.nextHop.Addr().As4(), nextHopPort: v.nextHop.Port(),
			flags: v.flags, isRouted: v.isRouted,
		}
	}
}
