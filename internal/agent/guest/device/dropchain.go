package device

import (
	"errors"
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

var dropTable = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "fathom"}

// buildDropChain returns the nftables chain of link. Its name has the index, which a later device does not reuse.
func buildDropChain(link netlink.Link) *nftables.Chain {
	return &nftables.Chain{
		Table: dropTable, Name: fmt.Sprint("isolate-", link.Attrs().Index),
		Type: nftables.ChainTypeFilter, Hooknum: nftables.ChainHookIngress, Priority: nftables.ChainPriorityFirst, Device: link.Attrs().Name,
	}
}

// ensureDropChain adds a chain that drops the frames of link, unless that has its rule. Recent kernels keep a chain after the
// deletion of its device, and apply it to the next one of that name, so the rule matches the index.
func ensureDropChain(link netlink.Link) (wasMissing bool, err error) {
	var connection nftables.Conn
	chain := buildDropChain(link)
	if rules, err := connection.GetRules(chain.Table, chain); err == nil && len(rules) == 1 {
		return false, nil
	}
	removeOrphanedChains()
	connection.AddTable(chain.Table)
	connection.FlushChain(connection.AddChain(chain))
	connection.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyIIF, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binaryutil.NativeEndian.PutUint32(uint32(link.Attrs().Index))},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := connection.Flush(); err != nil {
		// The kernel reports a deleted device like a missing feature.
		if _, linkErr := netlink.LinkByIndex(link.Attrs().Index); errors.As(linkErr, new(netlink.LinkNotFoundError)) {
			return true, unix.ENODEV
		}
		return true, fmt.Errorf("add nftables ingress chain (CONFIG_NF_TABLES_NETDEV): %w", err)
	}
	return true, nil
}

// removeOrphanedChains deletes the chains of devices that were deleted by another program, because the kernel limits the hooks
// of a device's name. The next call repeats what fails.
func removeOrphanedChains() {
	var connection nftables.Conn
	// The links are listed second, so that they include the device of each chain that a concurrent call has added.
	chains, chainsErr := connection.ListChainsOfTableFamily(dropTable.Family)
	links, linksErr := listLinks()
	if chainsErr != nil || linksErr != nil {
		return
	}
	hasDevice := map[string]bool{}
	for _, link := range links {
		hasDevice[buildDropChain(link).Name] = true
	}
	for _, chain := range chains {
		if chain.Table.Name == dropTable.Name && !hasDevice[chain.Name] {
			connection.DelChain(chain)
			_ = connection.Flush() // One batch would fail as a whole if another call had deleted one of its chains.
		}
	}
}

// removeDropChain does nothing if link has no chain, as on a kernel without nftables.
func removeDropChain(link netlink.Link) error {
	var connection nftables.Conn
	chain := buildDropChain(link)
	if _, err := connection.ListChain(chain.Table, chain.Name); err == nil {
		connection.DelChain(chain)
	}
	if err := connection.Flush(); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("delete nftables chain %s: %w", chain.Name, err)
	}
	return nil
}
