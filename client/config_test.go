package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func loadConfigText(t *testing.T, text string) (Config, error) {
	path := filepath.Join(t.TempDir(), "client.yaml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	t.Setenv(ConfigVariable, path)
	return LoadConfig("")
}

func TestLoadConfig(t *testing.T) {
	const text = "\uFEFFendpoints: [192.0.2.1:7400]\r\nca_certificate: PEM\r\ntoken: ' saved '\r\ntimeout: 3s\r\nfailover_timeout: 2s\r\n"
	for variable, expectedToken := range map[string]string{"": "saved", "other\n": "other"} {
		t.Setenv(TokenVariable, variable)
		config, err := loadConfigText(t, text)
		require.NoError(t, err)
		require.Equal(t, Config{
			[]string{"192.0.2.1:7400"}, "PEM", expectedToken, 3 * time.Second, 2 * time.Second,
		}, config)
	}
}

func TestSavedConfigHasAFormatVersion(t *testing.T) {
	t.Setenv(TokenVariable, "")
	path := filepath.Join(t.TempDir(), "client.yaml")
	saved := Config{Endpoints: []string{"192.0.2.1:7400"}, Token: "saved"}
	require.NoError(t, saved.Save(path))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Regexp(t, "^format_version: 1\n", string(text))
	loaded, err := LoadConfig(path)
	require.NoError(t, err)
	require.Equal(t, saved, loaded)
}

func TestLoadConfigNamesTheInvalidField(t *testing.T) {
	t.Setenv(TokenVariable, "")
	for text, expected := range map[string]string{
		"":                                  "the file is empty",
		"token: t":                          "endpoints: at least one",
		"{endpoints: [host], token: t}":     `endpoints[0] "host"`,
		"endpoints: ['h:1']":                "token: required",
		"{new_field: 1, format_version: 2}": "format_version 2: expected 1",
		"{endpoints: ['h:1'], token: t, tokn: t}":     "tokn",
		"{endpoints: ['h:1'], token: t, timeout: 1m}": `timeout "1m0s"`,
	} {
		_, err := loadConfigText(t, text)
		require.ErrorContains(t, err, expected)
	}
}
