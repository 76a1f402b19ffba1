package signer

import (
	"errors"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
)

// Config is a signer's TOML file. It sets no confirmation depths, because those are read from the contracts.
type Config struct {
	// Deployment is the path of the public network file, or of one route's deployment file.
	Deployment string `toml:"deployment"`
	// DataDir is the folder for the record of what the signer has signed.
	DataDir string `toml:"data_dir"`
	// Listen is the address and port of the public feed of signatures.
	Listen string `toml:"listen"`
	// TLS is the certificate for `listen`.
	TLS service.TLS `toml:"tls,omitempty"`

	Ashgrove NodeConfig `toml:"ashgrove"`
	Brindle  NodeConfig `toml:"brindle"`
	// Routes is one table for each other route that is served, with the same keys and defaults as `[brindle]`.
	Routes configfile.Routes[NodeConfig] `toml:"route,omitempty"`
	// Key is the key that signs checkpoints. It needs no gas.
	Key keys.Config `toml:"key"`
	// Ops serves metrics and health checks.
	Ops service.Ops `toml:"ops"`
}

// NodeConfig names the operator's own node of one ledger. There is deliberately no failover: an attacker could force a
// signer onto someone else's node by attacking its own.
type NodeConfig struct {
	// URLs is exactly one URL, that of your own node. An http node is polled twice a second, so prefer ws.
	URLs []string `toml:"urls"`
	// MaxHeadAge is how old the node's newest block may be before the signer stops signing.
	MaxHeadAge service.Duration `toml:"max_head_age"`
}

// IsSet implements configfile.Table.
func (n NodeConfig) IsSet() bool { return len(n.URLs) > 0 }

func checkNode(key string, n NodeConfig) error {
	if n.MaxHeadAge.Duration <= 0 {
		return errors.New(key + ".max_head_age must be positive")
	}
	return ethrpc.CheckOwnNode(key+".urls", n.URLs)
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	node := NodeConfig{MaxHeadAge: service.Duration{Duration: 2 * time.Minute}}
	return Config{Ashgrove: node, Brindle: node}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	config.Routes = configfile.DefaultRoutes(path, config.Brindle)
	err := configfile.Load(path, &config)
	configfile.Resolve(path, &config.Deployment, &config.DataDir)
	configfile.Resolve(path, config.TLS.Files()...)
	configfile.Resolve(path, config.Key.Files()...)
	configfile.Resolve(path, config.Ops.TLS.Files()...)
	return config, err
}

// Validate implements configfile.Validator.
func (c Config) Validate() error {
	if c.Deployment == "" || c.DataDir == "" {
		return errors.New("deployment and data_dir are required")
	}
	return errors.Join(
		service.CheckListen("listen", c.Listen),
		c.TLS.Check("tls"),
		checkNode("ashgrove", c.Ashgrove),
		c.Routes.Check(c.Brindle, checkNode),
		c.Key.Validate(),
		c.Ops.Validate(),
	)
}
