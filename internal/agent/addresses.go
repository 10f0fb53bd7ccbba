package agent

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"

	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/base/yamlfile"
)

// AddressesFileName is the file in a host's credentials directory that holds the defaults of its Addresses.
const AddressesFileName = "agent.yaml"

const addressesFormatVersion = 1

// Addresses are what an agent needs, besides credentials, to join its cluster.
type Addresses struct {
	UnderlayAddress netip.AddrPort `yaml:"underlay_address"`
	// Frontends are session addresses. The agent learns the current list from the first that answers.
	Frontends []string `yaml:"frontends"`
}

type addressesFile struct {
	FormatVersion int `yaml:"format_version"`
	Addresses     `yaml:",inline"`
}

// Save writes AddressesFileName in directory.
func (a *Addresses) Save(directory string) error {
	content, err := yamlfile.Encode(addressesFile{addressesFormatVersion, *a})
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, AddressesFileName), content, 0o644)
}

// LoadDefaults fills the unset fields from AddressesFileName in directory, and validates the result.
func (a *Addresses) LoadDefaults(directory string) error {
	if !a.UnderlayAddress.IsValid() || len(a.Frontends) == 0 {
		var saved addressesFile
		format := yamlfile.Format{Version: addressesFormatVersion, MaxSize: 1 << 20}
		if err := format.DecodeFile(filepath.Join(directory, AddressesFileName), &saved); err != nil {
			return fmt.Errorf("read the defaults of underlay-address and frontends: %w", err)
		}
		a.UnderlayAddress = cmp.Or(a.UnderlayAddress, saved.UnderlayAddress)
		if len(a.Frontends) == 0 {
			a.Frontends = saved.Frontends
		}
	}
	if len(a.Frontends) == 0 {
		return fmt.Errorf("frontends is empty, also in %s: expected at least one session address", AddressesFileName)
	}
	for _, frontend := range a.Frontends {
		if _, _, err := net.SplitHostPort(frontend); err != nil {
			return fmt.Errorf("frontends %q: expected HOST:PORT", frontend)
		}
	}
	if a.UnderlayAddress.Port() == 0 {
		return fmt.Errorf("underlay-address %q: expected the IP:PORT with which the host was enrolled", a.UnderlayAddress)
	}
	return nil
}
