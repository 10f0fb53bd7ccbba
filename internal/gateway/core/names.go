package core

import (
	"net/netip"

	"fathom.example/fathom/internal/base/containment"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
	"fathom.example/fathom/internal/network/packet"
)

// The addresses of a port fit in one answer.
const _ = uint(namequery.MaxRecordDataLength - 16*model.MaxAddressesPerPort)

// answerNameQuery answers an authenticated geneve.ControlNameQuery that has had its turn in the tenant's queue. Like a
// verdict, the answer is safe whether or not the gateway is serving.
func (f *Forwarder) answerNameQuery(header geneve.Header, sender netip.AddrPort, body []byte) {
	var query namequery.Query
	if header.Flags&geneve.FlagReply != 0 || !query.Decode(body) {
		f.drops.add(header.TenantID, packet.DropMalformed)
		return
	}
	var recordBuffer [namequery.MaxRecordDataLength]byte
	var recordData []byte
	var status namequery.Status
	kind := namequery.KindPort
	f.gateway.readState(func(state *model.State) {
		if f.isInjecting {
			containment.InjectPanic(containment.SiteVerdict, header.TenantID)
		}
		var tenant *model.Tenant
		if tenant, status = findQueryingTenant(state, &header); tenant != nil {
			header.Version = tenant.Version()
			if record := findNamedBalancer(tenant, &query); record != nil {
				status, kind, recordData = namequery.StatusFound, namequery.KindBalancer, appendBalancerRecord(recordBuffer[:0], record, &query)
			} else {
				status, recordData = f.resolveName(state.GetShard(tenant.ID()), tenant, &query, recordBuffer[:0])
			}
			if status == namequery.StatusNotInternal && tenant.GetAccess(header.Source.PortID) == nil {
				status = namequery.StatusNotFound
			}
		}
	})
	// The destination selects the port's receive queue on its host.
	header.Flags, header.Destination, header.GatewayToken = geneve.FlagReply, header.Source, 0
	var answerBuffer [namequery.QueryLength]byte
	f.sendControl(&header, sender, query.AppendAnswer(answerBuffer[:0], status, kind, recordData))
	f.Counters.NameAnswers[status].Add(1)
}

// findQueryingTenant applies the checks of a data packet's source to a query. It returns a tenant, or else the answer's status.
func findQueryingTenant(state *model.State, header *geneve.Header) (*model.Tenant, namequery.Status) {
	tenant, version := state.GetTenant(header.TenantID), max(header.Version, 1)
	switch {
	case state.IsUnverified || !checkRemovalStamp(state, header):
		return nil, namequery.StatusUnavailable
	case getTenantVersion(state, header.TenantID) < version:
		return nil, namequery.StatusBehind
	case tenant == nil:
		return nil, namequery.StatusRefused
	}
	port, exists := tenant.Port(header.Source.PortID)
	if !exists || !isBindingCurrent(state, port, header.Source, version) {
		return nil, namequery.StatusRefused
	}
	return tenant, namequery.StatusFound
}

// findNamedBalancer returns the load balancer that answers query, or nil. Of those that share an address, the oldest with a
// label answers a reverse query.
func findNamedBalancer(tenant *model.Tenant, query *namequery.Query) *model.Balancer {
	switch {
	case query.Type == namequery.TypeReverse:
		for _, record := range tenant.ListBalancersByAddress(query.Address) {
			if record.Label != "" && !record.IsPublic() {
				return record
			}
		}
	case query.Type < namequery.TypeReverse && query.Kind == namequery.KindBalancer:
		return balancer.FindByLabel(tenant.GenericTables(), string(query.Label))
	}
	return nil
}

func appendBalancerRecord(buffer []byte, record *model.Balancer, query *namequery.Query) []byte {
	if query.Type == namequery.TypeReverse {
		return append(buffer, record.Label...)
	}
	return appendAddressRecord(buffer, record.Address, query.Type)
}

// appendAddressRecord appends address if queryType asks for its family.
func appendAddressRecord(buffer []byte, address netip.Addr, queryType namequery.Type) []byte {
	if queryType == namequery.TypeIPv4 && address.Is4() || queryType == namequery.TypeIPv6 && address.Is6() {
		buffer, _ = address.AppendBinary(buffer) // It never returns an error.
	}
	return buffer
}

// resolveName appends the record data of the answer to buffer, for a query that no load balancer answers.
func (f *Forwarder) resolveName(shard *model.Shard, tenant *model.Tenant, query *namequery.Query, buffer []byte) (namequery.Status, []byte) {
	switch {
	case query.Type == namequery.TypeSubnetOverlap && tenant.RoutingTable().OverlapsSubnet(query.Prefix):
		return namequery.StatusFound, nil
	case query.Type == namequery.TypeSubnetOverlap:
		return namequery.StatusNotInternal, nil
	case query.Type == namequery.TypeReverse:
		return resolveAddress(shard, tenant, query.Address, buffer)
	case query.Kind == namequery.KindBalancer:
		return namequery.StatusNotFound, nil
	case query.Kind != namequery.KindPort || !shard.HasPortLabels():
		return namequery.StatusUnavailable, nil
	}
	if tenant.RequestLabelIndex() {
		f.gateway.config.NotifyDeferredWork()
	}
	if !tenant.CanFindLabels() {
		return namequery.StatusIndexing, nil
	}
	port, exists := tenant.PortByLabel(query.Label)
	if !exists {
		return namequery.StatusNotFound, nil
	}
	var addresses [model.MaxAddressesPerPort]netip.Addr
	for _, address := range port.AppendAddresses(addresses[:0]) {
		buffer = appendAddressRecord(buffer, address, query.Type)
	}
	return namequery.StatusFound, buffer
}

func resolveAddress(shard *model.Shard, tenant *model.Tenant, address netip.Addr, buffer []byte) (namequery.Status, []byte) {
	if _, isInternal := tenant.SubnetOf(address); !isInternal {
		return namequery.StatusNotInternal, nil
	}
	port, exists := tenant.PortByAddress(address)
	if !exists {
		return namequery.StatusNotFound, nil
	}
	if !shard.HasPortLabels() {
		return namequery.StatusUnavailable, nil
	}
	if label := tenant.AppendPortLabel(buffer, port); len(label) > 0 {
		return namequery.StatusFound, label
	}
	return namequery.StatusNotFound, nil
}
