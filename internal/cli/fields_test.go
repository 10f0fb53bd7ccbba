package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// fieldSample has the flag of an API field, and two values in the form that both the flag and the output use.
type fieldSample struct{ flag, first, second string }

// TestEveryFieldPassesThroughCommandsAndManifests fails for a field of the API until it has a sample here, and until
// the flags, the catalog, the model, the export and the plan of apply all carry it.
func TestEveryFieldPassesThroughCommandsAndManifests(t *testing.T) {
	startCluster(t)
	for noun, kind := range map[string]struct {
		messages []proto.Message
		samples  map[string]fieldSample
		// otherFields are those that do not set a property of the resource.
		otherFields string
	}{
		"port": {
			messages: []proto.Message{&fathomv1.Port{}, &fathomv1.CreatePort{}, &fathomv1.UpdatePort{}},
			samples: map[string]fieldSample{
				"addresses":              {"address", "10.0.0.10", "10.0.0.11"},
				"mac":                    {"mac", "02:00:00:00:01:01", "02:00:00:00:01:02"},
				"tags":                   {"tag", "web", "db"},
				"ip_forwarding":          {"ip-forwarding", "true", "false"},
				"draining":               {"draining", "true", "false"},
				"max_bits_per_second":    {"max-bits-per-second", "100000", "0"},
				"max_packets_per_second": {"max-packets-per-second", "1000", "2000"},
			},
			// The last four need other resources, so TestEveryOperationPassesThroughTokensCommandsAndFiles has them.
			otherFields: "id name dns_name tenant_id tenant host host_id generation bound_version subnets new_name update_fields " +
				"public_addresses public_ip_addresses nat nat_block",
		},
		"subnet": {
			messages: []proto.Message{&fathomv1.Subnet{}, &fathomv1.UpdateSubnet{}},
			samples: map[string]fieldSample{
				"prefix":        {"prefix", "10.1.0.0/24", "10.2.0.0/24"},
				"dns_servers":   {"dns-server", "10.0.0.53", "192.0.2.53"},
				"search_domain": {"search-domain", "first.example", "second.example"},
			},
			otherFields: "id name router_address used_address_count new_name update_fields",
		},
	} {
		for _, message := range kind.messages {
			fields := message.ProtoReflect().Descriptor().Fields()
			for index := range fields.Len() {
				if name := string(fields.Get(index).Name()); !slices.Contains(strings.Fields(kind.otherFields), name) {
					require.Contains(t, kind.samples, name, "a field of %T has no sample", message)
				}
			}
		}
		requireFieldsPassThrough(t, noun, kind.samples)
	}
}

func requireFieldsPassThrough(t *testing.T, noun string, samples map[string]fieldSample) {
	tenant := noun + "-original"
	getField := func(tenant, field string) string {
		return strings.Trim(fmt.Sprint(requireSuccess(t, noun+" get sample --tenant "+tenant, "{}")[field]), "[]")
	}
	requireFirstValues := func(tenant, step string) {
		for field, sample := range samples {
			require.Equal(t, sample.first, getField(tenant, field), "%s after %s", field, step)
		}
	}
	applyManifest := func(content string) {
		result := runCommand(t, "apply --force -f -", content)
		require.Zero(t, result.exitCode, result.stderr)
	}
	requireSuccess(t, "tenant create "+tenant+" --subnet 10.0.0.0/24", "{}")
	creation := noun + " create sample --tenant " + tenant
	for _, sample := range samples {
		creation += fmt.Sprintf(" --%s=%s", sample.flag, sample.first)
	}
	requireSuccess(t, creation, "{}")
	requireFirstValues(tenant, "create")

	exported := runCommand(t, "tenant export "+tenant, "").stdout
	applyManifest(strings.Replace(exported, tenant, noun+"-copy", 1))
	requireFirstValues(noun+"-copy", "an apply that creates it")

	for field, sample := range samples {
		requireSuccess(
			t, fmt.Sprintf("%s update sample --tenant %s --%s=%s", noun, tenant, sample.flag, sample.second), "{}",
		)
		require.Equal(t, sample.second, getField(tenant, field), "%s after update", field)
	}
	applyManifest(exported)
	requireFirstValues(tenant, "an apply that updates it")
}

func TestInvalidDNSSettingsAndRateLimitsAreRefused(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "tenant create acme --subnet 10.0.0.0/24", "{}")
	requireSuccess(t,
		"subnet update subnet-1 --tenant acme --dns-server 10.0.0.53,10.0.0.53 --search-domain Corp.Example.",
		`{"dns_servers": ["10.0.0.53"], "search_domain": "corp.example"}`)
	for line, expected := range map[string]string{
		"subnet update subnet-1 --dns-server fd00::53":    "must have the address family",
		"subnet update subnet-1 --prefix fd00::/64":       "must have the address family",
		"subnet update subnet-1 --dns-server 224.0.0.251": "must be a unicast address",
		"subnet update subnet-1 --dns-server 010.0.0.1":   `dns_servers "010.0.0.1"`,
		"subnet update subnet-1 --search-domain a..b":     `search_domain "a..b"`,
		"subnet update subnet-1 --search-domain a,b":      `search_domain "a,b"`,
		"subnet update subnet-1 --search-domain .":        `search_domain "."`,
		"port create web --max-bits-per-second 100":       `max_bits_per_second "100"`,
	} {
		require.Contains(t, runCommand(t, line+" --tenant acme", "").stderr, expected, line)
	}
	requireSuccess(t, "subnet update subnet-1 --tenant acme --clear dns-server",
		`{"dns_servers": [], "search_domain": "corp.example"}`)
}
