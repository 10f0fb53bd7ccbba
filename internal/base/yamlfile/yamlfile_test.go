package yamlfile

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type testItem struct {
	Count uint8    `yaml:"count"`
	Names []string `yaml:"names"`
}

type testFile struct {
	FormatVersion int                 `yaml:"format_version"`
	Timeout       time.Duration       `yaml:"timeout"`
	Address       netip.AddrPort      `yaml:"address"`
	Items         []testItem          `yaml:"items"`
	ItemsByName   map[string]testItem `yaml:"items_by_name"`
}

var testFormat = Format{Version: 1, MaxSize: 200, RefusesNull: true}

func TestValidYAMLIsAccepted(t *testing.T) {
	for _, text := range []string{
		"items: [{count: 3, names: [0.0.0.0/0, ::/0]}]",
		`{"items": [{"count": 3, "names": ["0.0.0.0\/0", "::\/0"]}]}`,
		"items_by_name: {a: &base {count: 3}}\nitems: [{<<: *base, names: [!!str 0.0.0.0/0, ::/0]}]",
	} {
		var file testFile
		require.NoError(t, testFormat.Decode(strings.NewReader(text), &file))
		require.Equal(t, []testItem{{Count: 3, Names: []string{"0.0.0.0/0", "::/0"}}}, file.Items)
	}
}

func TestErrorsNameTheFieldAndNoGoType(t *testing.T) {
	for text, expected := range map[string]string{
		"format_version: 2\nadded: 1":        "format_version 2: expected 1",
		"timeout: soon":                      `line 1: timeout "soon": expected a duration`,
		"address: {ip: 1}":                   "line 1: address: expected IP:PORT",
		"items: 3":                           `line 1: items "3": expected a list`,
		"items: [3]":                         `items[0] "3": expected a mapping`,
		"items: [{}, {count: 256}]":          `items[1].count "256": expected a non-negative integer of at most 8 bits`,
		"items: [{names: [[a]]}]":            "items[0].names[0]: expected a single value",
		"items:\n- names:\n  - !tcp":         `line 3: items[0].names[0] "!tcp": YAML tags`,
		"items:\n- names:\n  - ! tcp":        `line 3: items[0].names[0] "! tcp": YAML tags`,
		"items:\n- names: ! [tcp]":           `line 2: items[0].names "!": YAML tags`,
		"items:\n- ! names: [tcp]":           `line 2: items[0].names "! names": YAML tags`,
		"items_by_name: {a: {cuont: 1}}":     "items_by_name.a.cuont: unknown field; expected one of count, names",
		"timeout: 1s\ntimeout: 2s":           "line 2: timeout: is already defined in line 1",
		"timeout: &a 1s\nitems: *a":          `items "1s": expected a list`,
		"- a":                                "line 1: document: expected a mapping",
		"# nothing":                          "the file is empty",
		"timeout: 1s\n---\ntimeout: 2s":      "a second document",
		strings.Repeat("#", 200) + "\nitems": "larger than the limit of 200 bytes",
	} {
		err := testFormat.Decode(strings.NewReader(text), new(testFile))
		require.ErrorContains(t, err, expected, text)
		require.NotRegexp(t, `testItem|testFile|uint8|string|netip|time\.`, err.Error())
	}
}

func TestErrorNamesACommentInJSON(t *testing.T) {
	for _, text := range []string{
		"\n// comment\n{\"items\": []}",
		"{\n  // comment\n  \"items\": []}",
		"{\n\"timeout\": \"1s\", // comment\r\n\"items\": []}",
		"{\n/* comment */ \"items\": []}",
		"{\"items\": []}\n// comment",
		"{\"items\": [{\n\"count\": 1 // comment\n}]}",
	} {
		require.ErrorContains(t, testFormat.Decode(strings.NewReader(text), new(testFile)), "line 2 has a // or /* comment", text)
	}
	for _, text := range []string{"timeout: http://example.com", `timeout: "a // b"`, "timeout: soon # a // b"} {
		require.NotContains(t, testFormat.Decode(strings.NewReader(text), new(testFile)).Error(), "comment", text)
	}
}
