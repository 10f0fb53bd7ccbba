package uplink

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The priorities of the namespace's routing rules.
const (
	// localRulePriority replaces the kernel's lookup of local addresses.
	localRulePriority = 1 + iota
	// The packets from the device jump from skipRulePriority over the rules with sourceRulePriority to resumeRulePriority.
	skipRulePriority
	sourceRulePriority
	resumeRulePriority
)

// hideLocalAddresses keeps tenants from the namespace's own sockets, such as the routing daemon's. The rule also matches
// every packet while the device does not exist.
func (d *Device) hideLocalAddresses(family int) error {
	replacement, original := netlink.NewRule(), netlink.NewRule()
	replacement.Family, replacement.Table, replacement.Priority = family, unix.RT_TABLE_LOCAL, localRulePriority
	replacement.IifName, replacement.Invert = DeviceName, true
	if err := d.addRule(replacement); err != nil {
		return err
	}
	original.Family, original.Table, original.Priority = family, unix.RT_TABLE_LOCAL, 0
	if err := d.handle.RuleDel(original); err != nil && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("delete routing rule 0: %w", err)
	}
	return nil
}

func (d *Device) addRule(rule *netlink.Rule) error {
	if err := d.handle.RuleAdd(rule); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add routing rule %d: %w", rule.Priority, err)
	}
	return nil
}

var families = [...]int{unix.AF_INET, unix.AF_INET6}

// addFixedRules adds the missing ones of the rules that depend on no pool. They include the device's exemption from filterSources.
func (d *Device) addFixedRules() (err error) {
	for _, family := range families {
		skip, resume := netlink.NewRule(), netlink.NewRule()
		skip.Family, skip.Priority, skip.IifName, skip.Goto = family, skipRulePriority, DeviceName, resumeRulePriority
		resume.Family, resume.Priority, resume.Type = family, resumeRulePriority, unix.FR_ACT_NOP
		err = errors.Join(err, d.hideLocalAddresses(family), d.addRule(resume), d.addRule(skip))
	}
	return err
}

// removeLeftoverRules removes those that filterSources has added in an earlier process.
func (d *Device) removeLeftoverRules() {
	for _, family := range families {
		leftover := netlink.NewRule()
		leftover.Family, leftover.Priority, leftover.Type = family, sourceRulePriority, unix.FR_ACT_BLACKHOLE
		for hasLeftover := true; hasLeftover; {
			hasLeftover = d.handle.RuleDel(leftover) == nil
		}
	}
}

// filterSources drops the packets from the outside whose source is in one of pools. A packet between two public addresses
// leaves and enters through the device of one uplink, so any other packet with such a source is forged.
func (d *Device) filterSources(pools []netip.Prefix) error {
	makeRule := func(pool netip.Prefix) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Priority, rule.Src, rule.Type = sourceRulePriority, convertPrefix(pool), unix.FR_ACT_BLACKHOLE
		return rule
	}
	for _, pool := range pools {
		if err := d.addRule(makeRule(pool)); err != nil {
			return err
		}
	}
	for _, pool := range d.filteredSources {
		if slices.Contains(pools, pool) {
			continue
		}
		if err := d.handle.RuleDel(makeRule(pool)); err != nil && !errors.Is(err, unix.ENOENT) {
			return fmt.Errorf("delete the routing rule for %s: %w", pool, err)
		}
	}
	d.filteredSources = pools
	return nil
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
