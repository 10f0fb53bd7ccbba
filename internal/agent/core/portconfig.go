package core

import (
	"fmt"
	"net/netip"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// Port is a port that is bound to the host. It is immutable.
type Port struct {
	// Message is the port as the frontend sent it. It alone is saved; the other fields but HasResolver are derived from it.
	Message *sessionv1.Port

	ID         uint64
	TenantID   uint64
	Generation uint32
	// BoundVersion is the tenant version that created this binding.
	BoundVersion uint64
	Addresses    []netip.Addr
	// Subnets holds the subnet prefix of each element of Addresses.
	Subnets []netip.Prefix
	// Routers holds the router address of each element of Subnets.
	Routers []netip.Addr
	MAC     [6]byte
	// MTU is the length of the longest IP packet that the port sends unfragmented.
	MTU int
	// Balancers have the port as a backend. They lack the fields that only a replica needs.
	Balancers []*model.Balancer
	// HasResolver is true if the host answers DNS queries at Routers. The Machine sets it, from the gateway pool.
	HasResolver bool

	digest sessioncodec.PortDigest
	// encoded is an Update with only Message, or nil if that exceeds maxEncodedPortSize. Each change of a host's ports saves
	// all of them, and encoding one from Message costs five cache misses.
	encoded []byte
}

// maxEncodedPortSize is enough for a port with two addresses and without DNS settings.
const maxEncodedPortSize = 128

// Equal returns true if p and other describe the same binding with the same settings.
func (p *Port) Equal(other *Port) bool {
	return p.HasResolver == other.HasResolver && p.Message.EqualVT(other.Message)
}

func (p *Port) copyExportedFields() Port {
	exported := *p
	exported.digest, exported.encoded = sessioncodec.PortDigest{}, nil
	return exported
}

// DecodePort validates message and retains it.
func DecodePort(message *sessionv1.Port) (*Port, error) {
	// A port with one address is one allocation, which a packet reads without further cache misses.
	storage := new(struct {
		port            Port
		address, router [1]netip.Addr
		subnet          [1]netip.Prefix
		encoded         [maxEncodedPortSize]byte
	})
	decoded := &storage.port
	if len(message.GetMac()) != len(decoded.MAC) {
		return nil, fmt.Errorf("mac %x: expected %d bytes", message.GetMac(), len(decoded.MAC))
	}
	mtu, err := geneve.ComputeTenantMTU(int(message.UnderlayMtu))
	if err != nil {
		return nil, err
	}
	if err := validateExternalAccess(message.ExternalAccess); err != nil {
		return nil, err
	}
	*decoded = Port{
		Message: message, ID: message.PortId, TenantID: message.TenantId, Generation: message.Generation,
		BoundVersion: message.BoundVersion, MAC: [6]byte(message.Mac), MTU: mtu,
		Addresses: storage.address[:0], Subnets: storage.subnet[:0], Routers: storage.router[:0],
	}
	if decoded.Balancers, err = decodeAll("balancers", message.Balancers, decodeBalancer); err != nil {
		return nil, err
	}
	for _, address := range message.Addresses {
		prefix, err := netipcodec.DecodePrefix(address.GetPrefix())
		if err != nil {
			return nil, err
		}
		router, isValid := netip.AddrFromSlice(address.Router)
		if !isValid || router.Is4() != prefix.Addr().Is4() {
			return nil, fmt.Errorf("router %x: expected an address of the family of %s", address.Router, prefix)
		}
		for _, server := range address.DnsServers {
			if len(server) != len(address.Router) {
				return nil, fmt.Errorf("dns_servers %x: expected an address of the family of %s", server, prefix)
			}
		}
		decoded.Addresses = append(decoded.Addresses, prefix.Addr())
		decoded.Subnets = append(decoded.Subnets, prefix.Masked())
		decoded.Routers = append(decoded.Routers, router)
	}
	decoded.digest = sessioncodec.HashPort(message)
	if update := (&sessionv1.Update{Ports: []*sessionv1.Port{message}}); update.SizeVT() <= maxEncodedPortSize {
		decoded.encoded = appendUpdate(storage.encoded[:0], update)
	}
	return decoded, nil
}
