package kinds

import (
	"cmp"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// LoadBalancer describes load balancers.
var LoadBalancer = &Kind{
	Name:             "load_balancer",
	Plural:           "load_balancers",
	Description:      "load balancers, which spread connections over the ports with a tag",
	Columns:          "name address public_address protocol ports backend_tag backend_count health_check passthrough dns_name",
	DetailList:       "backends",
	DetailColumns:    "port health draining reason",
	Get:              adaptGet((*client.Client).GetLoadBalancer),
	List:             adaptList((*client.Client).ListLoadBalancers),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxLoadBalancers },
	Writes: []Write{
		{"create", "Create a load balancer", defineBalancerCreation},
		{"update", "Replace the given fields of a load balancer", defineBalancerUpdate},
		newDeletionWrite("Delete a load balancer that no route has", buildBalancerDeletion),
	},
	Section: NewSection(convertBalancer, planBalancers),
}

// addBalancerFlags returns the message that the flags fill.
func addBalancerFlags(command Command) *fathomv1.LoadBalancer {
	message, flags := &fathomv1.LoadBalancer{}, command.GetCobraCommand().Flags()
	flags.StringVar(&message.Address, "address", "", "its `address` in a subnet (default: allocated)")
	flags.StringVar(&message.Subnet, "subnet", "", "`name` of the subnet to allocate its address from")
	flags.StringVar(&message.PublicAddress, "public-address", "", "`name` of a public address, for clients outside the tenant")
	flags.StringVar(&message.Protocol, "protocol", "", "`protocol`: tcp, udp or any (default tcp, or any with --passthrough and no --ports)")
	flags.StringSliceVar(&message.Ports, "ports", nil, "destination `ports` such as 80,8000-8999 (default all, but required with --public-address)")
	flags.StringVar(&message.BackendTag, "backend-tag", "", "`tag` of the ports that are its backends")
	flags.StringVar(&message.HealthCheck, "health-check", "", "`check` of each backend: tcp:PORT or http:PORT/PATH (default none)")
	flags.BoolVar(&message.Passthrough, "passthrough", false, "deliver packets with their destination address unchanged")
	command.CompleteNames("subnet", Subnet)
	command.CompleteNames("public-address", PublicAddress)
	command.CompleteChoices("protocol", "tcp", "udp", "any")
	return message
}

func defineBalancerCreation(command Command) BuildFunc {
	message := addBalancerFlags(command)
	command.RequireFlags("backend-tag")
	return func(name string) (*fathomv1.Operation, error) {
		message.Name = name
		return buildBalancerCreation(message), nil
	}
}

func defineBalancerUpdate(command Command) BuildFunc {
	message := addBalancerFlags(command)
	listUpdateFields := command.AddUpdateFields(
		FlagField{Flag: "address", Field: "address"},
		FlagField{Flag: "subnet", Field: "subnet"},
		FlagField{Flag: "public-address", Field: "public_address", IsClearable: true},
		FlagField{Flag: "protocol", Field: "protocol"},
		FlagField{Flag: "ports", Field: "ports", IsClearable: true},
		FlagField{Flag: "backend-tag", Field: "backend_tag"},
		FlagField{Flag: "health-check", Field: "health_check", IsClearable: true},
		FlagField{Flag: "passthrough", Field: "passthrough", IsClearable: true},
	)
	return func(name string) (*fathomv1.Operation, error) {
		message.Name = name
		fields, err := listUpdateFields()
		return buildBalancerUpdate(message, fields), err
	}
}

func buildBalancerCreation(message *fathomv1.LoadBalancer) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateLoadBalancer{CreateLoadBalancer: message}}
}

func buildBalancerUpdate(m *fathomv1.LoadBalancer, fields []string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateLoadBalancer{UpdateLoadBalancer: &fathomv1.UpdateLoadBalancer{
		Name: m.Name, Address: m.Address, Subnet: m.Subnet, PublicAddress: m.PublicAddress, Protocol: m.Protocol, Ports: m.Ports,
		BackendTag: m.BackendTag, HealthCheck: m.HealthCheck, Passthrough: m.Passthrough, UpdateFields: fields,
	}}}
}

func buildBalancerDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteLoadBalancer{DeleteLoadBalancer: &fathomv1.DeleteResource{Name: name}}}
}

type balancerElement struct {
	Name          string         `yaml:"name"`
	Address       NonEmptyString `yaml:"address,omitempty"`
	Subnet        NonEmptyString `yaml:"subnet,omitempty"`
	PublicAddress NonEmptyString `yaml:"public_address,omitempty"`
	Protocol      NonEmptyString `yaml:"protocol,omitempty"`
	Ports         PortList       `yaml:"ports,flow,omitempty"`
	BackendTag    string         `yaml:"backend_tag"`
	HealthCheck   NonEmptyString `yaml:"health_check,omitempty"`
	Passthrough   bool           `yaml:"passthrough,omitempty"`
}

// convertBalancer omits a public IP address, because no file can request one.
func convertBalancer(m *fathomv1.LoadBalancer) balancerElement {
	element := balancerElement{
		m.Name, NonEmptyString(m.Address), NonEmptyString(m.Subnet), NonEmptyString(m.PublicAddress), NonEmptyString(m.Protocol),
		m.Ports, m.BackendTag, NonEmptyString(m.HealthCheck), m.Passthrough,
	}
	if m.PublicAddress != "" {
		element.Address = ""
	}
	return element
}

func (b balancerElement) toMessage() *fathomv1.LoadBalancer {
	return &fathomv1.LoadBalancer{
		Name: b.Name, Address: string(b.Address), Subnet: string(b.Subnet), PublicAddress: string(b.PublicAddress),
		Protocol: string(b.Protocol), Ports: b.Ports, BackendTag: b.BackendTag, HealthCheck: string(b.HealthCheck), Passthrough: b.Passthrough,
	}
}

func (b balancerElement) GetName() string { return b.Name }

func (b balancerElement) Normalize() (Element, error) {
	if b.Ports != nil && len(b.Ports) == 0 {
		return b, input.NewInvalidError("ports", "[]", "is empty; omit the key to match all ports")
	}
	if b.Address != "" && b.PublicAddress != "" {
		return b, input.NewInvalidError("address", b.Address, "must be omitted if public_address is set")
	}
	message, err := input.NormalizeBalancer(b.toMessage())
	if err != nil {
		return b, err
	}
	return convertBalancer(message), nil
}

func (b balancerElement) ListReferences() []Reference {
	references := []Reference{{"subnet", Subnet, string(b.Subnet)}, {"public_address", PublicAddress, string(b.PublicAddress)}}
	return slices.DeleteFunc(references, func(reference Reference) bool { return reference.Name == "" })
}

// KeepAssignedFields implements AssignedElement.
func (b balancerElement) KeepAssignedFields(element Element) Element {
	current := element.(balancerElement)
	if b.PublicAddress == "" && cmp.Or(b.Address, current.Address) == current.Address && cmp.Or(b.Subnet, current.Subnet) == current.Subnet {
		b.Address, b.Subnet = current.Address, current.Subnet
	}
	return b
}

// FollowRenames implements FollowingElement.
func (b balancerElement) FollowRenames(kind *Kind, newNames map[string]string) Element {
	if kind == Subnet {
		b.Subnet = cmp.Or(NonEmptyString(newNames[string(b.Subnet)]), b.Subnet)
	}
	return b
}

// canBeNextHop reports whether a route may refer to the normalized element.
func (b balancerElement) canBeNextHop() bool { return b.Protocol == "any" && b.PublicAddress == "" }

// needsPorts reports whether the normalized element would be refused as a new load balancer.
func (b balancerElement) needsPorts() bool { return input.CheckPublicPorts(nil, b.toMessage()) != nil }

var balancerFields = []string{"address", "subnet", "public_address", "protocol", "ports", "backend_tag", "health_check", "passthrough"}

// hasSameAddress compares normalized elements.
func (b balancerElement) hasSameAddress(other balancerElement) bool {
	return b.Address == other.Address && b.PublicAddress == other.PublicAddress
}

// selectKeptPorts returns b with only the ports that desired has too. ok is false if that is no valid load balancer.
func (b balancerElement) selectKeptPorts(desired balancerElement) (_ balancerElement, ok bool) {
	b.Ports, ok = input.IntersectPorts(b.Ports, desired.Ports)
	return b, ok && b.Protocol == desired.Protocol
}

// planBalancers recreates a load balancer whose address changes, so that the old one is free before ports, subnets and NATs
// change. That ends no more connections than an update. A next hop is updated, since routes prevent its deletion,
// and so is a public one without ports, since only an existing one may lack them.
// One that shares its address with another updated one first releases its former ports, or is recreated if it keeps none.
func planBalancers(balancers Diff[balancerElement]) (steps Steps) {
	for _, revision := range balancers.Updated {
		current, desired := revision.Current, revision.Desired
		isUpdated := current.hasSameAddress(desired) || current.needsPorts() && desired.needsPorts() ||
			balancers.IsReferenced[current.Name] && desired.canBeNextHop()
		sharesAddress := slices.ContainsFunc(balancers.Updated, func(other Revision[balancerElement]) bool {
			return other.Desired.Name != current.Name && other.Desired.hasSameAddress(current)
		})
		if sharesAddress && current.hasSameAddress(desired) && (current.Protocol != desired.Protocol || !slices.Equal(current.Ports, desired.Ports)) {
			var kept balancerElement
			if kept, isUpdated = current.selectKeptPorts(desired); isUpdated {
				steps.BeforePorts = append(steps.BeforePorts, buildBalancerUpdate(&fathomv1.LoadBalancer{Name: kept.Name, Ports: kept.Ports}, nil))
			}
		}
		if isUpdated {
			steps.addBalancerClaim(desired, buildBalancerUpdate(desired.toMessage(), balancerFields))
		} else {
			balancers.Deleted, balancers.Created = append(balancers.Deleted, current), append(balancers.Created, desired)
		}
	}
	for _, element := range balancers.Deleted {
		steps.BeforePorts = append(steps.BeforePorts, buildBalancerDeletion(element.Name))
	}
	for _, element := range balancers.Created {
		steps.addBalancerClaim(element, buildBalancerCreation(element.toMessage()))
	}
	return steps
}

// addBalancerClaim claims a requested address before any port allocates one, and allocates after every port's request.
func (s *Steps) addBalancerClaim(element balancerElement, operation *fathomv1.Operation) {
	if element.Address == "" && element.PublicAddress == "" {
		s.AfterPorts = append(s.AfterPorts, operation)
	} else {
		s.AfterSubnets = append(s.AfterSubnets, operation)
	}
}
