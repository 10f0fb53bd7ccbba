package manifest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

func readSample(t *testing.T) string {
	content, err := os.ReadFile("testdata/acme.yaml")
	require.NoError(t, err)
	return string(content)
}

func mustParse(t *testing.T, text string) *Manifest {
	manifest, err := Parse(strings.NewReader(text))
	require.NoError(t, err)
	return manifest
}

func toMessages[M proto.Message](messages []M) []proto.Message {
	return convertEach(messages, func(message M) proto.Message { return message })
}

// exportTenant returns the manifest of "acme", or nil if the tenant does not exist.
func exportTenant(t *testing.T, shard *catalog.Shard) *Manifest {
	tenant, err := shard.GetTenant("acme")
	if err != nil {
		return nil
	}
	subnets, _, subnetErr := shard.ListSubnets("acme", catalog.Page{})
	ports, _, portErr := shard.ListPorts("acme", catalog.Page{})
	rules, _, ruleErr := shard.ListRules("acme", catalog.Page{})
	routes, _, routeErr := catalog.ListResources[fathomv1.Route](shard, "acme", catalog.Page{})
	require.NoError(t, cmp.Or(subnetErr, portErr, ruleErr, routeErr))
	for _, port := range ports {
		port.Host = fmt.Sprint("host-", port.HostId)
	}
	exported := FromResources(tenant, slices.Concat(toMessages(subnets), toMessages(ports), toMessages(rules), toMessages(routes)))
	exported.AddBaseline()
	return exported
}

// applyText applies a manifest, requires a second apply to be empty, and returns the differences.
func applyText(t *testing.T, shard *catalog.Shard, text string) []string {
	plan, err := ComputePlan(exportTenant(t, shard), mustParse(t, text))
	require.NoError(t, err)
	_, err = shard.Write(catalog.Request{
		Tenant:     "acme",
		Operations: plan.Operations,
		HostIDs:    map[string]uint64{"host-1": 1, "host-2": 2},
	})
	require.NoError(t, err)
	repeated, err := ComputePlan(exportTenant(t, shard), mustParse(t, text))
	require.NoError(t, err)
	require.Empty(t, repeated.Operations)
	require.Empty(t, repeated.Differences)
	return convertEach(plan.Differences, func(d Difference) string {
		return strings.TrimSpace(fmt.Sprintln(d.Action, d.Kind, d.Name, d.Details))
	})
}

func TestApplyConverges(t *testing.T) {
	shard := catalog.NewShard(1)
	sample := readSample(t)
	require.Len(t, applyText(t, shard, sample), 8)
	require.Equal(t, kinds.StringList{"10.0.0.3", "fd00::2"}, (*exportTenant(t, shard).Ports)[0].Addresses)

	exchanged := strings.NewReplacer("10.0.0.2]", "10.0.0.10]", "10.0.0.10]", "10.0.0.2]", "host-2", "host-1",
		"    target_tags: [web]\n", "", "next_hop: nat", "next_hop: drop", "10.0.0.0/16", "10.0.0.0/15").Replace(sample)
	require.Equal(t, []string{
		"update subnet main prefix: 10.0.0.0/16 -> 10.0.0.0/15",
		"update port db host: host-2 -> host-1",
		"update port nat addresses: [10.0.0.2] -> [10.0.0.10]",
		"update port web addresses: [10.0.0.10] -> [10.0.0.2]",
		"update rule no-ssh target_tags: [web] -> []",
		"update route egress next_hop: nat -> drop",
	}, applyText(t, shard, exchanged))

	require.Equal(
		t, []string{"delete rule allow-internal", "delete rule no-ssh"}, applyText(t, shard, "tenant: acme\nrules: []"),
	)

	require.Equal(
		t,
		[]string{"create subnet renamed prefix: fd00::/64", "delete subnet main6"},
		applyText(
			t,
			shard,
			"{tenant: acme, subnets: [{name: main, prefix: 10.0.0.0/15}, {name: renamed, prefix: 'fd00::/64'}]}",
		),
	)

	require.Equal(t, []string{
		"create subnet other prefix: 192.168.0.0/24",
		"delete subnet main",
		"delete subnet renamed",
		"update port web addresses: [10.0.0.2] -> [192.168.0.2]; tags: [public web] -> []",
		"delete port db",
		"delete port nat",
	}, applyText(t, shard,
		"{tenant: acme, subnets: [{name: other, prefix: 192.168.0.0/24}], ports: [{name: web, addresses: 192.168.0.2}]}"))
}

func TestNewTenantGetsTheListedRulesAtEveryFeatureVersion(t *testing.T) {
	for _, clusterVersion := range []feature.Version{feature.Version1, feature.Latest} {
		for _, exportVersion := range []feature.Version{feature.Version1, feature.Latest} {
			rules := []Rule{convertRule(input.NewDefaultRule(exportVersion))}
			plan, err := ComputePlan(nil, &Manifest{Head: Head{Tenant: "acme", Rules: &rules}})
			require.NoError(t, err)
			shard := catalog.NewShard(1)
			_, err = shard.Write(catalog.Request{
				Tenant:         "acme",
				Operations:     plan.Operations,
				FeatureVersion: clusterVersion,
			})
			if exportVersion > clusterVersion {
				require.ErrorContains(t, err, `"internal"`)
				continue
			}
			require.NoError(t, err)
			require.Equal(t, rules, *exportTenant(t, shard).Rules)
		}
	}
}

func formatYAML(t *testing.T, manifest *Manifest) string {
	var text strings.Builder
	require.NoError(t, manifest.WriteYAML(&text))
	return text.String()
}

func TestApplyDoesNotUndoOtherWriters(t *testing.T) {
	sample := readSample(t)
	computePlan := func(shard *catalog.Shard, text string) (*Plan, error) {
		return ComputeSafePlan(exportTenant(t, shard), mustParse(t, strings.Replace(text, "2200-2299", "2300", 1)))
	}
	for _, test := range []struct {
		original, replacement, expected string
		// keptPort is the port that the other writer changes.
		keptPort    string
		endsBinding bool
	}{
		{"host-2", "host-1", "update port db host: host-1 -> host-2", "db", true},
		{"\nports:", "\nports:\n  - {name: new, host: host-1}", "delete port new", "new", true},
		{"tags: [db]", "tags: [quarantined]", "update port db tags", "db", false},
		{"  - name: db\n    host: host-2\n    tags: [db]\n", "", "create port db", "db", false},
		{"name: no-ssh", "name: renamed", "delete rule renamed", "", false},
	} {
		shard := catalog.NewShard(1)
		applyText(t, shard, sample)
		exported := formatYAML(t, exportTenant(t, shard))
		_, err := computePlan(shard, strings.Replace(exported, "host-2", "host-1", 1))
		require.NoError(t, err)

		applyText(t, shard, strings.Replace(sample, test.original, test.replacement, 1))
		plan, err := computePlan(shard, exported)
		if test.keptPort == "" {
			require.ErrorContains(t, err, test.expected)
		} else {
			require.NoError(t, err)
			require.Len(t, plan.Operations, 1)
			require.NotNil(t, plan.Operations[0].GetUpdateRule())
			require.Equal(t, map[string]bool{test.keptPort: true}, plan.isPortKept)
		}
		if test.keptPort == "db" {
			_, err = computePlan(shard, strings.Replace(exported, "[db]", "[edited]", 1))
			require.ErrorContains(t, err, test.expected)
		}
		if _, err = computePlan(shard, sample); test.endsBinding {
			require.ErrorContains(t, err, test.expected)
		} else {
			require.NoError(t, err)
		}
	}
}

// testdata/export-v1.yaml is what the second release exported after an apply of the sample.
func TestTruncatedExportChangesNothing(t *testing.T) {
	shard := catalog.NewShard(1)
	version1, err := os.ReadFile("testdata/export-v1.yaml")
	require.NoError(t, err)
	applyText(t, shard, string(version1))
	current := exportTenant(t, shard)
	for _, exported := range []string{formatYAML(t, current), string(version1)} {
		for length := range len(exported) {
			file, err := Parse(strings.NewReader(exported[:length]))
			if err != nil {
				continue
			}
			if plan, err := ComputeSafePlan(current, file); err == nil {
				require.Empty(t, plan.Differences, exported[:length])
			}
		}
		edited := strings.NewReplacer("2200-2299", "2300", "host-2", "host-1").Replace(exported)
		plan, err := ComputeSafePlan(current, mustParse(t, edited))
		require.NoError(t, err)
		require.Len(t, plan.Operations, 2)
	}
}

func TestExportRoundTrips(t *testing.T) {
	for _, text := range []string{readSample(t), "{tenant: acme, rules: []}",
		`{tenant: acme, subnets: [{name: "007", prefix: 10.0.0.0/8}], ports: [{name: "null", host: host-1, tags: ["true", "1e3"]}]}`} {
		shard := catalog.NewShard(1)
		applyText(t, shard, text)
		exported := exportTenant(t, shard)
		var encodedYAML bytes.Buffer
		require.NoError(t, exported.WriteYAML(&encodedYAML))
		values, err := exported.ToMap()
		require.NoError(t, err)
		encodedJSON, err := json.MarshalIndent(values, "", "\t")
		require.NoError(t, err)
		for _, encoded := range []string{encodedYAML.String(), string(encodedJSON)} {
			restored := catalog.NewShard(1)
			applyText(t, restored, encoded)
			require.Equal(t, formatYAML(t, exported), formatYAML(t, exportTenant(t, restored)))
		}
	}
}

func TestOrdinarySpellingsGiveTheSameManifest(t *testing.T) {
	sample := readSample(t)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample)
	require.NoError(t, err)
	for _, text := range []string{
		strings.Replace(sample, "[22, 2200-2299]", "22,2200-2299", 1),
		utf16, "\ufeff" + strings.ReplaceAll(sample, "\n", " \r\n"), "---\n" + sample + "---\n# end\n",
		strings.NewReplacer("tcp", "TCP", "ingress", "Ingress", "fd00::", "FD00:0::", "[web]", `" web "`, ": 100",
			`: "100"`).Replace(sample),
	} {
		require.Equal(t, mustParse(t, sample), mustParse(t, text))
	}
}

func TestAmbiguousInputIsRefused(t *testing.T) {
	sample := readSample(t)
	replace := func(old, replacement string) string { return strings.Replace(sample, old, replacement, 1) }
	for message, text := range map[string]string{
		"the file is empty":                    "# nothing\n",
		`tenant "": is required`:               "rules: []",
		"end: is missing":                      "format_version: 2\n" + sample,
		"the limit is 3000000":                 "tenant: acme\nports: [" + strings.Repeat("{},", 10_000_000) + "]",
		"format_version 3":                     "format_version: 3\n" + sample,
		"line 1 has a Markdown code fence":     "```yaml\n" + sample,
		"line 3 has a tab":                     "tenant: acme\nrules:\n\t- name: r\n",
		"line 1 has a no-break space":          "tenant:\u00a0acme\nrules: []\n",
		"a second document":                    sample + "---\n" + sample,
		"rules: is already defined":            sample + "rules: []\n",
		`line 2: rules "": has no value`:       "tenant: acme\nrules:\n",
		`remote_prefixes[0] "~": has no value`: replace("[10.0.0.0/8]", "[~]"),
		"target_tag: unknown field":            replace("target_tags", "target_tag"),
		`rules[1].protocol ""`:                 replace(": tcp", `: ""`),
		`rules[1].protocol "!tcp"`:             replace(": tcp", ": !tcp"),
		`rules[1].remote_prefixes "[]"`:        replace("[10.0.0.0/8]", "[]"),
		`rules[1].ports "[]"`:                  replace("[22, 2200-2299]", "[]"),
		`rules[1].target_tags "[]"`:            replace("target_tags: [web]", "target_tags: []"),
		`rules[1].remote_tags "[]"`:            replace("target_tags: [web]", "remote_tags: []"),
		`rules[1].remote_prefixes ""`:          replace("[10.0.0.0/8]", `""`),
		`priority "0100": must be a decimal`:   replace(": 100", ": 0100"),
		`rules[1].ports "022"`:                 replace("[22,", "[022,"),
		`subnets[0].prefix "10.0.0.5/16"`:      replace("10.0.0.0/16", "10.0.0.5/16"),
		`ports[1].addresses "010.0.0.2"`:       replace("[10.0.0.2]", "[010.0.0.2]"),
		`ports[2].name "db": is listed`:        replace("name: web", "name: db"),
		`routes[0].next_hop "old": is not`:     replace("next_hop: nat", "next_hop: old"),
		"one atomic write has at most 1000":    "tenant: acme\nports:\n" + listPorts(input.MaxOperationsPerWrite),
	} {
		manifest, err := Parse(strings.NewReader(text))
		if err == nil {
			_, err = ComputePlan(nil, manifest)
		}
		require.ErrorContains(t, err, message)
	}
}

func listPorts(count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, "- name: port-%d\n", i)
	}
	return text.String()
}
