package kinds

import (
	"cmp"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/model/input"
)

// NAT describes NATs.
var NAT = &Kind{
	Name:             "nat",
	Plural:           "nats",
	Description:      "NATs, through which ports share public addresses",
	Columns:          "name public_addresses block_size used_block_count block_count",
	Get:              adaptGet((*client.Client).GetNat),
	List:             adaptList((*client.Client).ListNats),
	SelectQuotaField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxNats },
	Writes: []Write{
		{"create", "Create a NAT", defineNATCreation},
		{"update", "Replace the given fields of a NAT", defineNATUpdate},
		newDeletionWrite("Delete a NAT that no port has", buildNATDeletion),
	},
	Section: NewSection(convertNAT, planNATs),
}

// addNATFlags returns a function that gives the NAT that the flags describe.
func addNATFlags(command Command) func(name string) natElement {
	var addresses []string
	var blockSize uint32
	command.GetCobraCommand().Flags().StringSliceVar(&addresses, "public-address", nil, "`names` of its IPv4 public addresses")
	command.AddDecimalFlag(&blockSize, "block-size", "port numbers for each port: a power of two from 64 to 32768 (default 1024)")
	command.CompleteNames("public-address", PublicAddress)
	return func(name string) natElement { return natElement{name, addresses, Decimal(blockSize)} }
}

func defineNATCreation(command Command) BuildFunc {
	getNAT := addNATFlags(command)
	command.RequireFlags("public-address")
	return func(name string) (*fathomv1.Operation, error) { return getNAT(name).buildCreation(), nil }
}

func defineNATUpdate(command Command) BuildFunc {
	getNAT := addNATFlags(command)
	command.GetCobraCommand().MarkFlagsOneRequired("public-address", "block-size")
	return func(name string) (*fathomv1.Operation, error) { return getNAT(name).buildUpdate(), nil }
}

func buildNATDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteNat{DeleteNat: &fathomv1.DeleteResource{Name: name}}}
}

type natElement struct {
	Name            string     `yaml:"name"`
	PublicAddresses StringList `yaml:"public_addresses,flow"`
	BlockSize       Decimal    `yaml:"block_size,omitempty"`
}

func convertNAT(nat *fathomv1.Nat) natElement {
	return natElement{nat.Name, nat.PublicAddresses, Decimal(nat.BlockSize)}
}

func (n natElement) GetName() string { return n.Name }

func (n natElement) Normalize() (Element, error) {
	name, nameErr := input.NormalizeName("name", n.Name)
	addresses, addressErr := NormalizeNames("public_addresses", n.PublicAddresses)
	if len(n.PublicAddresses) == 0 {
		addressErr = input.NewInvalidError("public_addresses", "[]", "a nat needs at least one public address")
	}
	return natElement{name, addresses, cmp.Or(n.BlockSize, input.DefaultNATBlockSize)}, cmp.Or(nameErr, addressErr)
}

func (n natElement) ListReferences() (references []Reference) {
	for _, name := range n.PublicAddresses {
		references = append(references, Reference{"public_addresses", PublicAddress, name})
	}
	return references
}

func (n natElement) buildCreation() *fathomv1.Operation {
	nat := &fathomv1.Nat{Name: n.Name, PublicAddresses: n.PublicAddresses, BlockSize: uint32(n.BlockSize)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateNat{CreateNat: nat}}
}

func (n natElement) buildUpdate() *fathomv1.Operation {
	update := &fathomv1.UpdateNat{Name: n.Name, PublicAddresses: n.PublicAddresses, BlockSize: uint32(n.BlockSize)}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateNat{UpdateNat: update}}
}

// planNATs runs after the ports have left their former NATs, and before they claim addresses that a NAT has had.
// A NAT first releases the addresses that another one claims. If that leaves it none, no port can stay on it, so it is recreated.
func planNATs(nats Diff[natElement]) (steps Steps) {
	claimed := slices.Clone(nats.Created)
	for _, nat := range nats.Updated {
		claimed = append(claimed, nat.Desired)
	}
	for _, nat := range nats.Deleted {
		steps.BeforeSubnets = append(steps.BeforeSubnets, buildNATDeletion(nat.Name))
	}
	for _, nat := range nats.Updated {
		kept := nat.Current
		kept.PublicAddresses = slices.DeleteFunc(slices.Clone(kept.PublicAddresses), func(address string) bool {
			return slices.ContainsFunc(claimed, func(other natElement) bool {
				return other.Name != kept.Name && slices.Contains(other.PublicAddresses, address)
			})
		})
		if len(kept.PublicAddresses) == 0 {
			steps.BeforeSubnets, nats.Created = append(steps.BeforeSubnets, buildNATDeletion(kept.Name)), append(nats.Created, nat.Desired)
			continue
		}
		if len(kept.PublicAddresses) < len(nat.Current.PublicAddresses) {
			steps.BeforeSubnets = append(steps.BeforeSubnets, kept.buildUpdate())
		}
		steps.AfterSubnets = append(steps.AfterSubnets, nat.Desired.buildUpdate())
	}
	for _, nat := range nats.Created {
		steps.AfterSubnets = append(steps.AfterSubnets, nat.buildCreation())
	}
	return steps
}
