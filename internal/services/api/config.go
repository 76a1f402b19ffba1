package api

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/web"
)

// IndexFile is the name of the SQLite index within the data folder.
const IndexFile = "index.db"

// Config is a replica's TOML file.
type Config struct {
	Deployment string `toml:"deployment"` // path of the public deployment file
	Listen     string `toml:"listen"`
	// DataDir holds the index, unless Database is the URL of a PostgreSQL database for this replica alone.
	DataDir  string   `toml:"data_dir,omitempty"`
	Database string   `toml:"database,omitempty"`
	Signers  []string `toml:"signers"` // their feeds
	// Retention is how long the index keeps a transfer after it has ended. Zero keeps everything.
	Retention service.Duration `toml:"retention,omitempty"`
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`
	// GatewayURLs are the replicas of a gateway that sponsors the web app's visitors, as their browsers reach them.
	GatewayURLs web.Gateways `toml:"gateway_urls,omitempty"`

	Ashgrove NodeConfig  `toml:"ashgrove"`
	Brindle  NodeConfig  `toml:"brindle"`
	Limits   Limits      `toml:"limits"`
	Webhooks []Webhook   `toml:"webhook,omitempty"`
	TLS      service.TLS `toml:"tls,omitempty"`
	Ops      service.Ops `toml:"ops"`
}

// NodeConfig says how to reach one ledger. Use public nodes or validators, and never a signer's node.
type NodeConfig struct {
	URLs []string `toml:"urls"`
	// PublicURLs are given to wallets. URLs stay private, since they may contain API keys.
	PublicURLs []string `toml:"public_urls,omitempty"`
	// MaxHeadAge is how old the newest block may be before the replica is behind, and cannot tell.
	MaxHeadAge service.Duration `toml:"max_head_age"`
}

// Limits are the rate limits. They keep one client from crowding out the others, and protect the nodes.
type Limits struct {
	// Rate is the requests per second allowed to one IPv4 address or IPv6 /64. The burst is twice that.
	Rate int `toml:"rate"`
	// NodeRate limits the requests per second that all clients together can cause at each node.
	NodeRate int `toml:"node_rate"`
	Streams  int `toml:"streams"` // Streams limits open streams. One client may have an eighth of them at most.
	// ClientHeader names the header to which the operator's own proxy appends the client's address.
	ClientHeader string `toml:"client_header,omitempty"`
}

// Webhook is a receiver of events.
type Webhook struct {
	webhook.Config
	// Address, if set, limits the events to the transfers that this account sends or receives.
	Address *common.Address `toml:"address,omitempty"`
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	return Config{
		Ashgrove: NodeConfig{MaxHeadAge: service.Duration{Duration: 40 * time.Second}},
		Brindle:  NodeConfig{MaxHeadAge: service.Duration{Duration: 8 * time.Second}},
		Limits:   Limits{Rate: 200, NodeRate: 50, Streams: 8_192},
	}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	err := configfile.Load(path, &config)
	configfile.Resolve(path, &config.Deployment, &config.DataDir, &config.SignersCA)
	configfile.Resolve(path, config.TLS.Files()...)
	configfile.Resolve(path, config.Ops.TLS.Files()...)
	for i := range config.Webhooks {
		configfile.Resolve(path, config.Webhooks[i].Files()...)
	}
	return config, err
}

// Validate implements configfile.Validator.
func (c Config) Validate() error {
	switch {
	case c.Deployment == "" || (c.DataDir == "") == (c.Database == ""):
		return errors.New("deployment is required, and one of data_dir and database")
	case c.Database != "" && !database.IsPostgres(c.Database):
		return errors.New("database must be a postgres:// URL")
	case c.Retention.Duration != 0 && c.Retention.Duration < minRetention:
		return errors.New(`retention must be at least "1m"; leave it out to keep every transfer`)
	case min(c.Limits.Rate, c.Limits.NodeRate, c.Limits.Streams) <= 0:
		return errors.New("[limits] rate, node_rate and streams must be positive")
	}
	var hooks []webhook.Config
	for _, hook := range c.Webhooks {
		hooks = append(hooks, hook.Config)
	}
	return errors.Join(webhook.Validate(hooks), service.CheckListen("listen", c.Listen), c.TLS.Check("tls"), feed.CheckURLs(c.Signers),
		c.Ashgrove.validate("ashgrove"), c.Brindle.validate("brindle"), c.GatewayURLs.Validate(), c.Ops.Validate())
}

func (l NodeConfig) validate(name string) error {
	if l.MaxHeadAge.Duration <= 0 {
		return fmt.Errorf("%s.max_head_age must be positive", name)
	}
	return ethrpc.CheckURLs(name+".urls", l.URLs...)
}

func (c Config) ledger(side protocol.Side) NodeConfig {
	return [...]NodeConfig{c.Ashgrove, c.Brindle}[side]
}

func (c Config) indexLocation() string {
	return cmp.Or(c.Database, filepath.Join(c.DataDir, IndexFile))
}
