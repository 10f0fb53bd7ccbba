// Package addresses lets the tests that configure network namespaces wait for the kernel.
package addresses

import (
	"fmt"
	"strings"
)

// BuildWaitCommand returns a shell command that succeeds once its namespace has an IPv6 address in each of prefixes,
// and all of those are usable. It fails after a minute. An address stands for itself.
//
// The kernel finishes adding an address in the background, even without duplicate address detection. Until then the
// address is tentative, so no socket or route can use it as a source, or it lacks the local route that receives its packets.
func BuildWaitCommand(prefixes ...string) string {
	const script = `timeout 60 sh -c 'for prefix in %s; do
		until addresses=$(ip -6 -oneline address show to $prefix) && [ -n "$addresses" ] && ! echo "$addresses" | grep -q tentative &&
			[ $(ip -6 route show table local type local root $prefix | wc -l) -ge $(echo "$addresses" | wc -l) ]
		do sleep 0.01; done
	done'`
	return fmt.Sprintf(script, strings.Join(prefixes, " "))
}
