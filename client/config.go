package client

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/base/yamlfile"
)

// Environment variables that LoadConfig reads.
const (
	// ConfigVariable holds the default path of the configuration file.
	ConfigVariable = "FATHOM_CONFIG"
	// TokenVariable, if set, replaces the file's token.
	TokenVariable = "FATHOM_TOKEN"
)

const (
	// DefaultTimeout is the default Config.Timeout.
	DefaultTimeout = 10 * time.Second
	// MaxTimeout keeps every automatic retry within the retention of request IDs.
	MaxTimeout = 45 * time.Second
	// DefaultFailoverTimeout is the default Config.FailoverTimeout.
	DefaultFailoverTimeout = 500 * time.Millisecond
)

// Config is the content of client.yaml.
type Config struct {
	// Endpoints are the API addresses of the controllers, each HOST:PORT.
	Endpoints []string `yaml:"endpoints"`
	// CACertificate is the cluster's ca.crt, in PEM form.
	CACertificate string `yaml:"ca_certificate"`
	// Token is an operator or tenant token.
	Token string `yaml:"token"`
	// Timeout limits one call with all its retries.
	Timeout time.Duration `yaml:"timeout,omitempty"`
	// FailoverTimeout is how long a controller may be silent before its calls
	// are retried on another. It grows up to eightfold while every controller's handshake takes longer.
	FailoverTimeout time.Duration `yaml:"failover_timeout,omitempty"`
}

const configFormatVersion = 1

// configFile is the stored form of a Config. An absent format_version means 1.
type configFile struct {
	FormatVersion int `yaml:"format_version"`
	Config        `yaml:",inline"`
}

// readConfigFile reads the file at path, or at $FATHOM_CONFIG if path is empty, and returns which.
func readConfigFile(path string) (file configFile, resolvedPath string, err error) {
	path = cmp.Or(path, os.Getenv(ConfigVariable))
	if path == "" {
		return file, "", fmt.Errorf("no client configuration: set %s to the path of client.yaml", ConfigVariable)
	}
	format := yamlfile.Format{Version: configFormatVersion, MaxSize: 1 << 20}
	if err := format.DecodeFile(path, &file); err != nil {
		return file, "", fmt.Errorf("read client configuration: %w", err)
	}
	return file, path, nil
}

// ReplaceCACertificate changes ca_certificate in the file at path, or at $FATHOM_CONFIG if path is empty.
func ReplaceCACertificate(path, certificatePEM string) error {
	file, path, err := readConfigFile(path)
	if err != nil {
		return err
	}
	file.CACertificate = certificatePEM
	return file.Save(path)
}

// LoadConfig reads the file at path, or at $FATHOM_CONFIG if path is empty.
func LoadConfig(path string) (Config, error) { return LoadConfigWithToken(path, "") }

// LoadConfigWithToken is LoadConfig with a token that, unless it is empty, replaces those of the file and the environment.
func LoadConfigWithToken(path, token string) (Config, error) {
	file, path, err := readConfigFile(path)
	if err != nil {
		return Config{}, err
	}
	config := file.Config
	config.Token = strings.TrimSpace(cmp.Or(token, os.Getenv(TokenVariable), config.Token))
	if err := config.validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// Save writes the configuration to a file that only its owner can read.
func (c Config) Save(path string) error {
	data, err := yamlfile.Encode(configFile{configFormatVersion, c})
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, 0o600)
}

func (c Config) validate() error {
	if len(c.Endpoints) == 0 {
		return errors.New("endpoints: at least one is required")
	}
	for index, endpoint := range c.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("endpoints[%d] %q: expected HOST:PORT", index, endpoint)
		}
	}
	switch {
	case c.Token == "":
		return errors.New("token: required")
	case c.Timeout < 0 || c.Timeout > MaxTimeout:
		return fmt.Errorf("timeout %q: expected 0s to %s", c.Timeout, MaxTimeout)
	case c.FailoverTimeout < 0:
		return fmt.Errorf("failover_timeout %q: must not be negative", c.FailoverTimeout)
	}
	return nil
}
