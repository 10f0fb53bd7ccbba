package manifest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/controller/catalog"
)

func TestEmptyValuesAreRefused(t *testing.T) {
	for field, section := range map[string]string{
		"ports[0].host":            `ports: [{name: web, host: ""}]`,
		"ports[0].mac":             `ports: [{name: web, mac: ""}]`,
		"ports[0].addresses":       `ports: [{name: web, addresses: []}]`,
		"subnets[0].search_domain": `subnets: [{name: main, prefix: 10.0.0.0/24, search_domain: ""}]`,
		"rules[0].protocol":        `rules: [{name: all, direction: ingress, action: allow, protocol: "\uFEFF"}]`,
	} {
		_, err := Parse(strings.NewReader("tenant: acme\n" + section))
		require.ErrorContains(t, err, field)
	}
}

func TestLineBreaksSeparateListElements(t *testing.T) {
	sample := readSample(t)
	require.Equal(t, mustParse(t, sample), mustParse(t, strings.Replace(sample, "[22, 2200-2299]", `"22\n2200-2299\n"`, 1)))
}

func TestSubnetIsRenamedToAUsedName(t *testing.T) {
	for _, subnets := range []string{
		"{name: c, prefix: 10.0.0.0/24}, {name: b, prefix: 10.1.0.0/24}, {name: a, prefix: 10.2.0.0/24}",
		"{name: b, prefix: 10.0.0.0/24}, {name: c, prefix: 10.1.0.0/24}",
		"{name: b, prefix: 10.0.0.0/24}, {name: a, prefix: 10.1.0.0/24}",
		"{name: unused, prefix: 10.0.0.0/24}, {name: b, prefix: 10.1.0.0/23}",
		"{name: a, prefix: 10.0.0.0/23}, {name: b, prefix: 10.1.0.0/24}, {name: unused, prefix: 10.3.0.0/24}",
	} {
		shard := catalog.NewShard(1)
		applyText(t, shard, `{tenant: acme, ports: [{name: web, addresses: [10.0.0.2, 10.1.0.2]}],
			subnets: [{name: a, prefix: 10.0.0.0/24}, {name: b, prefix: 10.1.0.0/24}, {name: unused, prefix: 10.0.1.0/24}]}`)
		applyText(t, shard, "{tenant: acme, subnets: ["+subnets+"]}")
	}
}

func TestWholeNumbersMayHaveAFractionOrAnExponent(t *testing.T) {
	const template = `{"format_version": %s, "tenant": "acme", "ports": [{"name": "web", "max_bits_per_second": %s}],
		"rules": [{"name": "https", "direction": "ingress", "action": "deny", "protocol": "tcp", "priority": %s, "ports": [%s]}],
		"end": true}`
	expected := mustParse(t, fmt.Sprintf(template, "2", "1000000000", "100", "443"))
	require.Equal(t, expected, mustParse(t, fmt.Sprintf(template, "2.0", "1e9", "100.0", "443.0")))
	_, err := Parse(strings.NewReader(fmt.Sprintf(template, "2", "1e9", "4294967396", "443")))
	require.ErrorContains(t, err, `priority "4294967396": is too large`)
}
