package kinds

import (
	"cmp"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// PublicAddress describes public addresses. They have no field that can change.
var PublicAddress = &Kind{
	Name:             "public_address",
	Plural:           "public_addresses",
	Description:      "public addresses",
	Columns:          "name address pool lost",
	Get:              adaptGet((*client.Client).GetPublicAddress),
	List:             adaptList((*client.Client).ListPublicAddresses),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxPublicAddresses },
	Writes: []Write{
		{"create", "Reserve an IPv4 address or an IPv6 /64", definePublicAddressCreation},
		newDeletionWrite("Release a public address that no port, nat or load balancer has", buildPublicAddressDeletion),
	},
	Section: NewSection(convertPublicAddress, planPublicAddresses),
}

func definePublicAddressCreation(command Command) BuildFunc {
	var pool string
	command.GetCobraCommand().Flags().StringVar(&pool, "pool", "",
		"`name` of the address pool (default the pool named default, or else the only IPv4 pool)")
	return func(name string) (*fathomv1.Operation, error) {
		return publicAddressElement{name, NonEmptyString(pool)}.buildCreation(), nil
	}
}

func buildPublicAddressDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePublicAddress{DeletePublicAddress: &fathomv1.DeleteResource{Name: name}}}
}

// publicAddressElement lacks the address, because no file can request one.
type publicAddressElement struct {
	Name string         `yaml:"name"`
	Pool NonEmptyString `yaml:"pool,omitempty"`
}

func convertPublicAddress(address *fathomv1.PublicAddress) publicAddressElement {
	return publicAddressElement{address.Name, NonEmptyString(address.Pool)}
}

func (a publicAddressElement) GetName() string { return a.Name }

func (a publicAddressElement) Normalize() (_ Element, err error) {
	if a.Name, err = input.NormalizeName("name", a.Name); err != nil || a.Pool == "" {
		return a, err
	}
	pool, err := input.NormalizeName("pool", string(a.Pool))
	return publicAddressElement{a.Name, NonEmptyString(pool)}, err
}

func (a publicAddressElement) ListReferences() []Reference { return nil }

// KeepAssignedFields implements AssignedElement.
func (a publicAddressElement) KeepAssignedFields(current Element) Element {
	return publicAddressElement{a.Name, cmp.Or(a.Pool, current.(publicAddressElement).Pool)}
}

func (a publicAddressElement) buildCreation() *fathomv1.Operation {
	address := &fathomv1.PublicAddress{Name: a.Name, Pool: string(a.Pool)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePublicAddress{CreatePublicAddress: address}}
}

// planPublicAddresses replaces an address whose pool differs, which the API refuses while a port or a nat has it.
func planPublicAddresses(addresses Diff[publicAddressElement]) (steps Steps) {
	for _, address := range addresses.Updated {
		steps.AfterSubnets = append(steps.AfterSubnets, buildPublicAddressDeletion(address.Current.Name), address.Desired.buildCreation())
	}
	for _, address := range addresses.Created {
		steps.AfterSubnets = append(steps.AfterSubnets, address.buildCreation())
	}
	for _, address := range addresses.Deleted {
		if addresses.IsReferenced[address.Name] {
			steps.AfterRules = append(steps.AfterRules, buildPublicAddressDeletion(address.Name))
		} else { // That frees the quota for the creations.
			steps.BeforeSubnets = append(steps.BeforeSubnets, buildPublicAddressDeletion(address.Name))
		}
	}
	return steps
}

// AssignedElement is an Element with fields that keep the cluster's value if a file omits them.
type AssignedElement interface {
	Element
	// KeepAssignedFields returns the element with the values of current in those fields.
	KeepAssignedFields(current Element) Element
}

// NormalizeNames returns the sorted, distinct names in the list field of an Element.
func NormalizeNames(field string, names StringList) (StringList, error) {
	const maxNameCount = 1000
	return input.NormalizeTags(field, names, maxNameCount)
}
