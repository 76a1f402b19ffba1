package api

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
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
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`

	Ashgrove Ledger      `toml:"ashgrove"`
	Brindle  Ledger      `toml:"brindle"`
	Limits   Limits      `toml:"limits"`
	Webhooks []Webhook   `toml:"webhook,omitempty"`
	TLS      service.TLS `toml:"tls,omitempty"`
	Ops      service.Ops `toml:"ops"`
}

// Ledger is how to reach one ledger: by public nodes or validators, and never by a signer's.
type Ledger struct {
	URLs []string `toml:"urls"`
	// PublicURLs are handed to wallets. URLs never are, since they may hold API keys.
	PublicURLs []string `toml:"public_urls,omitempty"`
	// MaxHeadAge is how old the newest block may be before the replica takes itself to be behind.
	MaxHeadAge service.Duration `toml:"max_head_age"`
}

// Limits keep one client from crowding out the rest, and all of them from loading the nodes.
type Limits struct {
	// Rate is the requests a second of one IPv4 address or IPv6 /64. Twice as many may come at once.
	Rate int `toml:"rate"`
	// NodeRate is the requests a second, of all clients together, that may put a question to the nodes.
	NodeRate int `toml:"node_rate"`
	Streams  int `toml:"streams"` // open at once; one client may have an eighth of them
	// ClientHeader names the header in which a proxy of the operator's own puts the client's address, last.
	ClientHeader string `toml:"client_header,omitempty"`
}

// Webhook is a receiver of events.
type Webhook struct {
	// Name keys its progress in the index.
	Name       string `toml:"name"`
	URL        string `toml:"url"`
	SecretFile string `toml:"secret_file"`
	// Address, if set, limits it to the transfers that this account sends or receives.
	Address *common.Address `toml:"address,omitempty"`
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	return Config{
		Ashgrove: Ledger{MaxHeadAge: service.Duration{Duration: 40 * time.Second}},
		Brindle:  Ledger{MaxHeadAge: service.Duration{Duration: 8 * time.Second}},
		Limits:   Limits{Rate: 200, NodeRate: 50, Streams: 256},
	}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	err := service.LoadTOML(path, &config)
	service.Resolve(path, &config.Deployment, &config.DataDir, &config.SignersCA)
	service.Resolve(path, config.TLS.Files()...)
	service.Resolve(path, config.Ops.TLS.Files()...)
	for i := range config.Webhooks {
		service.Resolve(path, &config.Webhooks[i].SecretFile)
	}
	return config, err
}

// Validate implements service.Validator.
func (c Config) Validate() error {
	switch {
	case c.Deployment == "" || (c.DataDir == "") == (c.Database == ""):
		return errors.New("deployment is required, and one of data_dir and database")
	case c.Database != "" && !index.IsPostgres(c.Database):
		return errors.New("database must be a postgres:// URL")
	case min(c.Limits.Rate, c.Limits.NodeRate, c.Limits.Streams) <= 0:
		return errors.New("[limits] rate, node_rate and streams must be positive")
	}
	named := map[string]bool{"": true}
	for i, hook := range c.Webhooks {
		if named[hook.Name] || notHTTP(hook.URL) || hook.SecretFile == "" {
			return fmt.Errorf("webhook %d needs a name of its own, an http or https url, and a secret_file", i+1)
		}
		named[hook.Name] = true
	}
	return errors.Join(service.CheckListen("listen", c.Listen), c.TLS.Check("tls"), feed.CheckURLs(c.Signers),
		c.Ashgrove.validate("ashgrove"), c.Brindle.validate("brindle"), c.Ops.Validate())
}

func (l Ledger) validate(name string) error {
	if l.MaxHeadAge.Duration <= 0 {
		return fmt.Errorf("%s.max_head_age must be positive", name)
	}
	return chain.CheckURLs(name+".urls", l.URLs...)
}

func notHTTP(text string) bool {
	parsed, err := url.Parse(text)
	return err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https")
}

func (c Config) ledger(side index.Side) Ledger { return [...]Ledger{c.Ashgrove, c.Brindle}[side] }

func (c Config) indexLocation() string {
	if c.Database != "" {
		return c.Database
	}
	return filepath.Join(c.DataDir, IndexFile)
}
