package workload

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTypeMismatchNamesTheField(t *testing.T) {
	for content, expected := range map[string]string{
		"fleet:\n  hosts: '100'":          "fleet.hosts: line 2: cannot unmarshal !!str `100` into int",
		"fleet: {hosts: 5, ports: '5'}":   " fleet.ports: line 1",
		"seed: '123456789012'":            "seed: line 1",
		"traffic:\n- {}\n- flows: [1, 2]": "traffic[1].flows: line 3",
	} {
		path := filepath.Join(t.TempDir(), "workload.yaml")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Load(path, Overrides{})
		require.ErrorContains(t, err, expected)
	}
}
