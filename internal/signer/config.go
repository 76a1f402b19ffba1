package signer

import (
	"errors"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/service"
)

// Config is a signer's TOML file. It names no depth, since those are read from the contracts.
type Config struct {
	Deployment string      `toml:"deployment"` // path of the public deployment file
	DataDir    string      `toml:"data_dir"`
	Listen     string      `toml:"listen"` // the public feed of signatures
	TLS        service.TLS `toml:"tls,omitempty"`

	Ashgrove Node        `toml:"ashgrove"`
	Brindle  Node        `toml:"brindle"`
	Key      keys.Config `toml:"key"`
	Ops      service.Ops `toml:"ops"`
}

// Node is the operator's own node of one ledger. There is no second: a signer that falls back to
// someone else's node can be driven there by an attack on its own.
type Node struct {
	URL string `toml:"url"`
	// MaxHeadAge is how old the node's newest block may be before the signer abstains.
	MaxHeadAge service.Duration `toml:"max_head_age"`
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	node := Node{MaxHeadAge: service.Duration{Duration: 2 * time.Minute}}
	return Config{Ashgrove: node, Brindle: node}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	err := service.LoadTOML(path, &config)
	service.Resolve(path, &config.Deployment, &config.DataDir)
	service.Resolve(path, config.TLS.Files()...)
	service.Resolve(path, config.Key.Files()...)
	service.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements service.Validator.
func (c Config) Validate() error {
	if c.Deployment == "" || c.DataDir == "" {
		return errors.New("deployment and data_dir are required")
	}
	if c.Ashgrove.MaxHeadAge.Duration <= 0 || c.Brindle.MaxHeadAge.Duration <= 0 {
		return errors.New("max_head_age must be positive")
	}
	return errors.Join(
		service.CheckListen("listen", c.Listen),
		c.TLS.Check("tls"),
		chain.CheckURLs("ashgrove.url", c.Ashgrove.URL),
		chain.CheckURLs("brindle.url", c.Brindle.URL),
		c.Key.Validate(),
		c.Ops.Validate(),
	)
}
