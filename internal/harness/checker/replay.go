package checker

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// replayer applies saved writes to the reference model, in version order. It
// takes what it can from the request, and from the result only what the system
// chooses: IDs, allocated addresses and the merged fields of an update.
type replayer struct {
	tenant  *tenant
	version uint64
	// featureVersion is that of the cluster that made the history.
	featureVersion uint32
	// The current resources by name.
	ports   map[string]*portState
	subnets map[string]*subnetState
	rules   map[string]*ruleState
	routes  map[string]*routeState

	publicAddresses map[string]*publicAddressState
	balancers       map[string]*balancerState
}

func newReplayer(t *tenant, featureVersion uint32) *replayer {
	t.ports = map[uint64][]*portState{}
	t.owners = map[netip.Addr][]*portState{}
	return &replayer{
		featureVersion: featureVersion,
		tenant:         t,
		ports:          map[string]*portState{},
		subnets:        map[string]*subnetState{},
		rules:          map[string]*ruleState{},
		routes:         map[string]*routeState{},

		publicAddresses: map[string]*publicAddressState{},
		balancers:       map[string]*balancerState{},
	}
}

// applyWrite applies the write of the next version. The error says why no correct system could have saved it.
func (r *replayer) applyWrite(write *simv1.Write) error {
	r.version = write.Version
	for index, operation := range write.Operations {
		if err := r.applyOperation(operation, write.Results[index]); err != nil {
			return fmt.Errorf("operation %d (%v): %w", index, operation, err)
		}
	}
	return nil
}

func (r *replayer) applyOperation(operation *fathomv1.Operation, result *fathomv1.OperationResult) error {
	switch kind := operation.Kind.(type) {
	case *fathomv1.Operation_CreateTenant:
		return r.createTenant(kind.CreateTenant)
	case *fathomv1.Operation_UpdateTenant:
		return nil
	case *fathomv1.Operation_DeleteTenant:
		for _, port := range r.ports {
			port.to = r.version
		}
		for _, address := range r.publicAddresses {
			address.to = r.version
		}
		return nil
	case *fathomv1.Operation_CreateSubnet:
		return r.addSubnet(kind.CreateSubnet.Name, kind.CreateSubnet.Prefix)
	case *fathomv1.Operation_UpdateSubnet:
		return r.updateSubnet(kind.UpdateSubnet)
	case *fathomv1.Operation_DeleteSubnet:
		_, err := removeResource(r.subnets, kind.DeleteSubnet.Name, r.version)
		return err
	case *fathomv1.Operation_CreatePort:
		return r.createPort(kind.CreatePort, result.GetPort())
	case *fathomv1.Operation_UpdatePort:
		return r.updatePort(kind.UpdatePort, result.GetPort())
	case *fathomv1.Operation_MovePort:
		return r.movePort(kind.MovePort)
	case *fathomv1.Operation_DeletePort:
		_, err := removeResource(r.ports, kind.DeletePort.Name, r.version)
		return err
	case *fathomv1.Operation_CreateRule:
		return r.addRule(kind.CreateRule)
	case *fathomv1.Operation_UpdateRule:
		_, err := removeResource(r.rules, kind.UpdateRule.GetRule().GetName(), r.version)
		return errors.Join(err, r.addRule(result.GetRule()))
	case *fathomv1.Operation_DeleteRule:
		_, err := removeResource(r.rules, kind.DeleteRule.Name, r.version)
		return err
	case *fathomv1.Operation_CreateRoute:
		return r.addRoute(routeState{name: strings.TrimSpace(kind.CreateRoute.Name)}, kind.CreateRoute.Prefix,
			kind.CreateRoute.NextHop, kind.CreateRoute.NextHopLoadBalancer)
	case *fathomv1.Operation_UpdateRoute:
		previous, err := removeResource(r.routes, kind.UpdateRoute.Name, r.version)
		if err != nil {
			return err
		}
		return r.addRoute(*previous, kind.UpdateRoute.Prefix, kind.UpdateRoute.NextHop, kind.UpdateRoute.NextHopLoadBalancer)
	case *fathomv1.Operation_DeleteRoute:
		_, err := removeResource(r.routes, kind.DeleteRoute.Name, r.version)
		return err
	case *fathomv1.Operation_CreatePublicAddress:
		return r.createPublicAddress(kind.CreatePublicAddress, result.GetPublicAddress())
	case *fathomv1.Operation_DeletePublicAddress:
		return r.deletePublicAddress(kind.DeletePublicAddress.Name)
	case *fathomv1.Operation_CreateNat, *fathomv1.Operation_UpdateNat, *fathomv1.Operation_DeleteNat:
		return nil // These change no port's block.
	case *fathomv1.Operation_CreateLoadBalancer:
		return r.createBalancer(kind.CreateLoadBalancer, result.GetLoadBalancer())
	case *fathomv1.Operation_UpdateLoadBalancer:
		_, err := removeResource(r.balancers, kind.UpdateLoadBalancer.Name, r.version)
		return errors.Join(err, r.addBalancer(kind.UpdateLoadBalancer.Name, result.GetLoadBalancer()))
	case *fathomv1.Operation_DeleteLoadBalancer:
		_, err := removeResource(r.balancers, kind.DeleteLoadBalancer.Name, r.version)
		return err
	default:
		return errors.New("the reference model does not know this operation")
	}
}

type resource interface{ getLifetime() *lifetime }

func (l *lifetime) getLifetime() *lifetime { return l }

// addResource starts the lifetime of state at version.
func addResource[State resource](current map[string]State, name string, state State, version uint64) error {
	if _, exists := current[name]; exists {
		return fmt.Errorf("name %q exists already", name)
	}
	*state.getLifetime() = lifetime{version, noEnd}
	current[name] = state
	return nil
}

// removeResource ends the lifetime of the named resource at version, and returns its last state.
func removeResource[State resource](current map[string]State, name string, version uint64) (State, error) {
	name = strings.TrimSpace(name)
	state, exists := current[name]
	if !exists {
		return state, fmt.Errorf("name %q does not exist", name)
	}
	state.getLifetime().to = version
	delete(current, name)
	return state, nil
}

func (r *replayer) createTenant(request *fathomv1.CreateTenant) error {
	priority := uint32(allowInternalPriority)
	rule := &fathomv1.FirewallRule{Name: "allow-internal", Direction: "ingress", Action: "allow", Priority: &priority}
	if r.featureVersion >= 2 {
		rule.RemotePrefixes = []string{internalKeyword}
	}
	err := r.addRule(rule)
	for index, prefix := range request.Subnets {
		err = errors.Join(err, r.addSubnet("subnet-"+strconv.Itoa(index+1), prefix))
	}
	return err
}

func (r *replayer) addSubnet(name, prefixText string) error {
	prefix, err := parsePrefix(prefixText)
	if err != nil {
		return err
	}
	subnet := &subnetState{name: strings.TrimSpace(name), prefix: prefix}
	r.tenant.subnets = append(r.tenant.subnets, subnet)
	return addResource(r.subnets, subnet.name, subnet, r.version)
}

func (r *replayer) updateSubnet(request *fathomv1.UpdateSubnet) error {
	previous, err := removeResource(r.subnets, request.Name, r.version)
	if err != nil {
		return err
	}
	selectValue := func(field, requested, current string) string {
		isField := func(listed string) bool { return normalizeKeyword(listed) == field }
		if len(request.UpdateFields) > 0 && !slices.ContainsFunc(request.UpdateFields, isField) {
			return current
		}
		return cmp.Or(requested, current)
	}
	name := selectValue("new_name", request.NewName, request.Name)
	return r.addSubnet(name, selectValue("prefix", request.Prefix, previous.prefix.String()))
}

func (r *replayer) addRule(definition *fathomv1.FirewallRule) error {
	rule, err := parseRule(definition)
	if err != nil {
		return err
	}
	r.tenant.rules = append(r.tenant.rules, rule)
	return addResource(r.rules, rule.name, rule, r.version)
}

// addRoute adds route with those of prefix, nextHop and balancerName that are not empty.
func (r *replayer) addRoute(route routeState, prefix, nextHop, balancerName string) (err error) {
	if prefix != "" {
		route.prefix, err = parsePrefix(prefix)
		if err != nil {
			return err
		}
	}
	if nextHop+balancerName != "" {
		route.nextHopPortID, route.nextHopBalancerID = 0, 0
	}
	switch nextHop, balancerName = strings.TrimSpace(nextHop), strings.TrimSpace(balancerName); {
	case r.balancers[balancerName] != nil:
		route.nextHopBalancerID = r.balancers[balancerName].id
	case balancerName != "":
		return fmt.Errorf("next_hop_load_balancer %q does not exist", balancerName)
	case nextHop == "", strings.EqualFold(nextHop, "drop"):
	case r.ports[nextHop] == nil:
		return fmt.Errorf("next_hop %q does not exist", nextHop)
	default:
		route.nextHopPortID = r.ports[nextHop].id
	}
	r.tenant.routes = append(r.tenant.routes, &route)
	return addResource(r.routes, route.name, &route, r.version)
}

func (r *replayer) createPort(request *fathomv1.CreatePort, result *fathomv1.Port) error {
	requested, requestErr := parseEach(request.Addresses, netip.ParseAddr)
	addresses, resultErr := parseEach(result.GetAddresses(), netip.ParseAddr)
	access, accessErr := parseAccess(result)
	if err := errors.Join(requestErr, resultErr, accessErr); err != nil {
		return err
	}
	for _, address := range requested {
		if !slices.Contains(addresses, address) {
			return fmt.Errorf("the result has the addresses %v, without the requested %s", addresses, address)
		}
	}
	if r.tenant.ports[result.GetId()] != nil {
		return fmt.Errorf("port ID %d was issued before", result.GetId())
	}
	return r.addPort(portState{
		id:           result.GetId(),
		name:         strings.TrimSpace(request.Name),
		addresses:    addresses,
		tags:         normalizeTags(request.Tags),
		forwarding:   request.IpForwarding,
		isDraining:   request.Draining,
		host:         parseHostName(request.Host),
		boundVersion: r.version,
		access:       access,
	})
}

func (r *replayer) updatePort(request *fathomv1.UpdatePort, result *fathomv1.Port) error {
	previous, err := removeResource(r.ports, request.Name, r.version)
	if err != nil {
		return err
	}
	port := *previous
	port.name = cmp.Or(strings.TrimSpace(request.NewName), port.name)
	port.tags = normalizeTags(result.GetTags())
	port.forwarding = result.GetIpForwarding()
	port.isDraining = result.GetDraining()
	if port.access, err = parseAccess(result); err != nil {
		return err
	}
	port.addresses, err = parseEach(result.GetAddresses(), netip.ParseAddr)
	if err != nil {
		return err
	}
	return r.addPort(port)
}

func (r *replayer) movePort(request *fathomv1.MovePort) error {
	previous, err := removeResource(r.ports, request.Name, r.version)
	if err != nil {
		return err
	}
	port := *previous
	if host := parseHostName(request.Host); host != port.host {
		port.host = host
		port.boundVersion = r.version
		port.moved = previous.host != noHost
	}
	return r.addPort(port)
}

func (r *replayer) addPort(port portState) error {
	t := r.tenant
	for _, address := range port.addresses {
		if owners := t.owners[address]; len(owners) > 0 && owners[len(owners)-1].to == noEnd {
			return fmt.Errorf("address %s belongs to port %q", address, owners[len(owners)-1].name)
		}
		if owner := r.findBalancer(address); owner != nil && !owner.isPublic {
			return fmt.Errorf("address %s belongs to load balancer %q", address, owner.name)
		}
		t.owners[address] = append(t.owners[address], &port)
	}
	t.ports[port.id] = append(t.ports[port.id], &port)
	return errors.Join(r.addAccess(&port), addResource(r.ports, port.name, &port, r.version))
}

// parseHostName returns K for "host-K".
func parseHostName(name string) uint32 {
	name = strings.TrimSpace(name)
	if name == "" {
		return noHost
	}
	digits, hasPrefix := strings.CutPrefix(name, "host-")
	number, err := strconv.ParseUint(digits, 10, 32)
	if !hasPrefix || err != nil {
		return foreignHost
	}
	return uint32(number)
}
