package api

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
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

// IndexFile is the name of the first route's SQLite index within the data folder.
const IndexFile = "index.db"

// Config is a replica's TOML file.
type Config struct {
	// Deployment is the path of the public network file, or of one route's deployment file.
	Deployment string `toml:"deployment"`
	// Listen is the address and port of the API and the web app.
	Listen string `toml:"listen"`
	// DataDir is the folder for the index, in SQLite. Set either this or `database`.
	DataDir string `toml:"data_dir,omitempty"`
	// Database is the postgres:// URL of a database for this replica alone.
	Database string `toml:"database,omitempty"`
	// Signers are the base URLs of the signers' feeds. List all of them, each once.
	Signers []string `toml:"signers"`
	// Retention is how long the index keeps a transfer after it has ended. Without it, everything is kept.
	Retention service.Duration `toml:"retention,omitempty"`
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`
	// GatewayURLs are the replicas of a gateway that sponsors the web app's visitors, as their browsers reach them.
	GatewayURLs web.Gateways `toml:"gateway_urls,omitempty"`

	Ashgrove NodeConfig `toml:"ashgrove"`
	Brindle  NodeConfig `toml:"brindle"`
	// Routes is one table for each other route that is served, with the same keys and defaults as `[brindle]`.
	Routes configfile.Routes[NodeConfig] `toml:"route,omitempty"`
	Limits Limits                        `toml:"limits"`
	// Webhooks are the receivers of events.
	Webhooks []Webhook `toml:"webhook,omitempty"`
	// TLS is the certificate for `listen`.
	TLS service.TLS `toml:"tls,omitempty"`
	// Ops serves metrics and health checks.
	Ops service.Ops `toml:"ops"`
}

// NodeConfig says how to reach one ledger. Use public nodes or validators, and never a signer's node.
type NodeConfig struct {
	// URLs are the ledger's nodes: one, or three of which one may lie or lag. Never list a signer's node.
	URLs []string `toml:"urls"`
	// PublicURLs are the nodes that the web app gives to wallets. `urls` stay private, since they may contain API keys.
	PublicURLs []string `toml:"public_urls,omitempty"`
	// MaxHeadAge is how old the newest block may be before the replica counts as behind, and answers that it cannot tell.
	MaxHeadAge service.Duration `toml:"max_head_age"`
}

// IsSet implements configfile.Table.
func (l NodeConfig) IsSet() bool { return len(l.URLs) > 0 }

// Limits are each route's rate limits. They keep one client from crowding out the others, and protect the nodes.
type Limits struct {
	// Rate is the requests a second allowed to one IPv4 address or IPv6 /64, on each route. A burst may be twice that.
	Rate int `toml:"rate"`
	// NodeRate is the requests a second that all clients together can cause at each node.
	NodeRate int `toml:"node_rate"`
	// Streams is the most open event streams. One client may have an eighth of them.
	Streams int `toml:"streams"`
	// ClientHeader is the header to which your own proxy appends the client's address, such as "X-Forwarded-For". Set it only
	// behind such a proxy.
	ClientHeader string `toml:"client_header,omitempty"`
}

// Webhook is a receiver of events.
type Webhook struct {
	webhook.Config
	// Address limits the events to the transfers that this account sends or receives.
	Address *common.Address `toml:"address,omitempty"`
	// Routes are the names of the routes whose events it gets. The default is the first route, or the only one that is served. To
	// hear how an onward transfer ends, list its second route too.
	// SECURITY: a receiver that does not tell routes apart would void one's events by another's hashes, so it must ask for more.
	Routes []string `toml:"routes,omitempty"`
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
	config.Routes = configfile.DefaultRoutes(path, config.Brindle)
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
		checkNode("ashgrove", c.Ashgrove), c.Routes.Check(c.Brindle, checkNode), c.GatewayURLs.Validate(), c.Ops.Validate())
}

func checkNode(name string, l NodeConfig) error {
	if l.MaxHeadAge.Duration <= 0 {
		return fmt.Errorf("%s.max_head_age must be positive", name)
	}
	return ethrpc.CheckURLs(name+".urls", l.URLs...)
}

func (c Config) ledger(side protocol.Side) NodeConfig {
	return [...]NodeConfig{c.Ashgrove, c.Brindle}[side]
}

// Served returns the routes that the file has tables for. It fails if a webhook asks for another.
func (c Config) Served(network protocol.Network) ([]configfile.Served[NodeConfig], error) {
	served, err := c.Routes.Served(network, c.Brindle)
	if err != nil {
		return nil, err
	}
	for _, hook := range c.Webhooks {
		if len(hook.Routes) == 0 && len(served) > 1 && !served[0].IsFirst {
			return nil, fmt.Errorf("webhook %s needs routes, since this replica does not serve the first route", hook.Name)
		}
		for _, name := range hook.Routes {
			route, err := network.Route(name)
			if err != nil {
				return nil, fmt.Errorf("webhook %s: %w", hook.Name, err)
			}
			if !slices.ContainsFunc(served, func(one configfile.Served[NodeConfig]) bool { return one.Name == route.Name }) {
				return nil, fmt.Errorf("webhook %s asks for the route %s, which needs a table [route.%[2]s]", hook.Name, route.Name)
			}
		}
	}
	return served, nil
}

// of returns the settings as one route's server takes them.
func (c Config) of(route configfile.Served[NodeConfig], served []configfile.Served[NodeConfig]) Config {
	c.Brindle, c.Signers = route.Table, route.Under(c.Signers...)
	c.Webhooks = slices.DeleteFunc(slices.Clone(c.Webhooks), func(hook Webhook) bool {
		if len(hook.Routes) == 0 {
			return route.Name != served[0].Name
		}
		return !slices.ContainsFunc(hook.Routes, func(name string) bool { return strings.EqualFold(name, route.Name) })
	})
	return c
}

// indexLocation names a further route's file after its contracts, so that a route can be renamed.
func (c Config) indexLocation(route protocol.Route) string {
	switch {
	case c.Database != "":
		return c.Database
	case route.IsFirst:
		return filepath.Join(c.DataDir, IndexFile)
	}
	return filepath.Join(c.DataDir, fmt.Sprintf("index-%.8x.db", route.Identity().Bytes()))
}
