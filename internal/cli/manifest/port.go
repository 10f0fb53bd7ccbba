package manifest

import (
	"cmp"
	"net/netip"
	"slices"

	"go.yaml.in/yaml/v4"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/model/input"
)

// Port is an element of Manifest.Ports. An omitted host, address list, MAC or rate limit keeps the assigned value.
type Port struct {
	Name         string               `yaml:"name"`
	Host         kinds.NonEmptyString `yaml:"host,omitempty"`
	Addresses    kinds.StringList     `yaml:"addresses,flow,omitempty"`
	MAC          kinds.NonEmptyString `yaml:"mac,omitempty"`
	Tags         kinds.StringList     `yaml:"tags,flow,omitempty"`
	IPForwarding bool                 `yaml:"ip_forwarding,omitempty"`

	MaxBitsPerSecond    *rateLimit `yaml:"max_bits_per_second,omitempty"`
	MaxPacketsPerSecond *rateLimit `yaml:"max_packets_per_second,omitempty"`

	PublicAddresses kinds.StringList     `yaml:"public_addresses,flow,omitempty" json:",omitempty"`
	NAT             kinds.NonEmptyString `yaml:"nat,omitempty" json:",omitempty"`
	Draining        bool                 `yaml:"draining,omitempty" json:",omitempty"`
}

// rateLimit is 0 for no limit.
type rateLimit uint64

func (l *rateLimit) UnmarshalYAML(node *yaml.Node) error { return kinds.DecodeDecimal(node, l) }

// convertRateLimit returns nil for no limit.
func convertRateLimit(value uint64) *rateLimit {
	if value == 0 {
		return nil
	}
	return new(rateLimit(value))
}

func (l *rateLimit) getValue() uint64 { return uint64(*cmp.Or(l, new(rateLimit))) }

func convertPort(p *fathomv1.Port) Port {
	return Port{
		Name:                p.Name,
		Host:                kinds.NonEmptyString(p.Host),
		Addresses:           p.Addresses,
		MAC:                 kinds.NonEmptyString(p.Mac),
		Tags:                p.Tags,
		IPForwarding:        p.IpForwarding,
		MaxBitsPerSecond:    convertRateLimit(p.MaxBitsPerSecond),
		MaxPacketsPerSecond: convertRateLimit(p.MaxPacketsPerSecond),
		PublicAddresses:     p.PublicAddresses,
		NAT:                 kinds.NonEmptyString(p.Nat),
		Draining:            p.Draining,
	}
}

// Normalize returns the resource with the spellings that the API returns.
func (p Port) Normalize() (_ Port, err error) {
	p.Name, err = input.NormalizeName("name", p.Name)
	if err != nil {
		return p, err
	}
	if p.Host != "" {
		host, err := input.NormalizeName("host", string(p.Host))
		if err != nil {
			return p, err
		}
		p.Host = kinds.NonEmptyString(host)
	}
	if p.NAT != "" {
		nat, err := input.NormalizeName("nat", string(p.NAT))
		if err != nil {
			return p, err
		}
		p.NAT = kinds.NonEmptyString(nat)
	}
	if p.PublicAddresses, err = kinds.NormalizeNames("public_addresses", p.PublicAddresses); err != nil {
		return p, err
	}
	if p.MAC != "" {
		mac, err := input.ParseMAC("mac", string(p.MAC))
		if err != nil {
			return p, err
		}
		p.MAC = kinds.NonEmptyString(mac.String())
	}
	if p.Addresses != nil && len(p.Addresses) == 0 {
		return p, input.NewInvalidError("addresses", "[]", "a port needs an address; omit the key to keep or allocate one")
	}
	addresses := make([]netip.Addr, len(p.Addresses))
	for i, value := range p.Addresses {
		addresses[i], err = input.ParseAddress("addresses", value)
		if err != nil {
			return p, err
		}
	}
	slices.SortStableFunc(addresses, func(a, b netip.Addr) int { return a.BitLen() - b.BitLen() })
	p.Addresses = convertEach(addresses, netip.Addr.String)
	p.Tags, err = input.NormalizeTags("tags", p.Tags, input.MaxTagsPerPort)
	return p, err
}

// omitExportedHost removes a host that is the same as in the baseline, both in desired and in message. A tenant's token
// sees no host, so for it the host of an operator's export would otherwise be a move.
func (b *Baseline) omitExportedHost(message *fathomv1.Port, desired Port) Port {
	if b == nil || message.Host != "" || desired.Host == "" || !b.hasPortState(desired.Name, message) {
		return desired
	}
	unedited := convertPort(message)
	unedited.Host = desired.Host
	if entry := b.EachPort[desired.Name].file; entry == fingerprintPortEntry(unedited) || entry == fingerprintPortEntry(desired) {
		desired.Host = ""
	}
	return desired
}

func keepAssignedFields(current, desired Port) Port {
	desired.Host = cmp.Or(desired.Host, current.Host)
	desired.MAC = cmp.Or(desired.MAC, current.MAC)
	if len(desired.Addresses) == 0 {
		desired.Addresses = current.Addresses
	}
	desired.MaxBitsPerSecond = convertRateLimit(cmp.Or(desired.MaxBitsPerSecond, current.MaxBitsPerSecond).getValue())
	desired.MaxPacketsPerSecond = convertRateLimit(
		cmp.Or(desired.MaxPacketsPerSecond, current.MaxPacketsPerSecond).getValue())
	return desired
}

func (p Port) buildCreation() *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{
		Name:                p.Name,
		Host:                string(p.Host),
		Addresses:           p.Addresses,
		Mac:                 string(p.MAC),
		Tags:                p.Tags,
		IpForwarding:        p.IPForwarding,
		MaxBitsPerSecond:    p.MaxBitsPerSecond.getValue(),
		MaxPacketsPerSecond: p.MaxPacketsPerSecond.getValue(),
		PublicAddresses:     p.PublicAddresses,
		Nat:                 string(p.NAT),
		Draining:            p.Draining,
	}}}
}

// buildUpdate names a rate limit only if it differs from that of current, because that needs an operator's token.
func (p Port) buildUpdate(current Port) *fathomv1.Operation {
	update := &fathomv1.UpdatePort{
		Name:         p.Name,
		Addresses:    p.Addresses,
		Mac:          string(p.MAC),
		Tags:         p.Tags,
		IpForwarding: p.IPForwarding,
		UpdateFields: []string{"addresses", "mac", "tags", "ip_forwarding"},
	}
	if limit := p.MaxBitsPerSecond.getValue(); limit != current.MaxBitsPerSecond.getValue() {
		update.MaxBitsPerSecond = limit
		update.UpdateFields = append(update.UpdateFields, "max_bits_per_second")
	}
	if limit := p.MaxPacketsPerSecond.getValue(); limit != current.MaxPacketsPerSecond.getValue() {
		update.MaxPacketsPerSecond = limit
		update.UpdateFields = append(update.UpdateFields, "max_packets_per_second")
	}
	// A cluster that is being upgraded refuses these fields, so they are named only if they have a value.
	if update.PublicAddresses = p.PublicAddresses; len(p.PublicAddresses) > 0 {
		update.UpdateFields = append(update.UpdateFields, "public_addresses")
	}
	if update.Nat = string(p.NAT); p.NAT != "" {
		update.UpdateFields = append(update.UpdateFields, "nat")
	}
	if update.Draining = p.Draining; p.Draining || current.Draining {
		update.UpdateFields = append(update.UpdateFields, "draining")
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: update}}
}

// listReleases returns, for each operation, the fields of current that it empties before any port claims its new values.
// A public IPv6 address follows from the port's own.
func (p Port) listReleases(current Port) [][]string {
	var fields []string
	changesAddresses := !slices.Equal(current.Addresses, p.Addresses)
	if len(current.PublicAddresses) > 0 && (changesAddresses || !slices.Equal(current.PublicAddresses, p.PublicAddresses)) {
		fields = append(fields, "public_addresses")
	}
	if current.NAT != "" && current.NAT != p.NAT {
		fields = append(fields, "nat")
	}
	switch {
	case changesAddresses && len(fields) > 0 && current.NAT != "" && current.NAT == p.NAT:
		// A port without addresses keeps its NAT's block only if that operation changes no other field.
		return [][]string{fields, {"addresses"}}
	case changesAddresses:
		return [][]string{append([]string{"addresses"}, fields...)}
	case len(fields) > 0:
		return [][]string{fields}
	}
	return nil
}
