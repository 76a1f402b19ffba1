// Package gateway is the service through which a company pays over HTTP. It wires together the packages below it.
package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/gateway/dispatch"
	"trestle.example/trestle/internal/services/gateway/intake"
	"trestle.example/trestle/internal/services/gateway/notify"
	"trestle.example/trestle/protocol"
)

// DatabaseFile is the name of the SQLite database within the data folder.
const DatabaseFile = "gateway.db"

// Config is a replica's TOML file. Replicas of one gateway differ only in their addresses and nodes.
type Config struct {
	// Deployment is the path of the public network file, or of one route's deployment file.
	Deployment string `toml:"deployment"`
	// Listen is the address and port of the gateway's API. Add `[tls]` or a proxy before you open it to a network.
	Listen string `toml:"listen"`
	// DataDir is the folder for the payments of a single replica, in SQLite. Set either this or `database`.
	DataDir string `toml:"data_dir,omitempty"`
	// Database is the postgres:// URL of a database that all replicas share. It may list several hosts.
	Database string `toml:"database,omitempty"`
	// OneDisk lets it acknowledge payments although `database` has no synchronous standby, `fsync`, `full_page_writes` or checksums.
	// Set it to try things out, or for a managed service that replicates the disk below PostgreSQL.
	OneDisk bool `toml:"one_disk,omitempty"`
	// Signers are the base URLs of the signers' feeds. List all of them, each once.
	Signers []string `toml:"signers"`
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`

	// Float is the backed tokens to keep on the first route's destination for instant payments. Without it they are refused.
	Float protocol.Amount `toml:"float,omitempty"`
	// MaxQueue is the longest that the gateway may need to send what is queued. Beyond that it answers 429.
	MaxQueue service.Duration `toml:"max_queue"`
	// SendRate is the payments a second that the ledgers are assumed to take from one queue.
	SendRate int `toml:"send_rate"`
	// Retention is how long a payment is kept after it has ended. Its idempotency key is kept for ever.
	Retention service.Duration `toml:"retention"`
	// PublicOrders, if set, has the gateway sponsor orders that come without an API key.
	PublicOrders *intake.PublicOrders `toml:"public_orders,omitempty"`
	// Fees is what customers' orders must pay, on each route that has no schedule of its own.
	Fees *payments.FeeSchedule `toml:"fees,omitempty"`
	// StatementRetention is how long the sums, the gas and the balances of statements are kept.
	StatementRetention service.Duration `toml:"statement_retention"`

	Ashgrove client.NodeConfig `toml:"ashgrove"`
	Brindle  RouteConfig       `toml:"brindle,omitempty"`
	// Routes is one table for each other route that is served, with the same keys and defaults as `[brindle]`.
	Routes configfile.Routes[RouteConfig] `toml:"route,omitempty"`
	// Key is the treasury's key on the first route, or on the only route that is served.
	Key keys.Config `toml:"key,omitempty"`
	// SponsorKey is the key that pays the gas of customers' orders on that route, in place of the treasury's.
	SponsorKey keys.Config     `toml:"sponsor_key,omitempty"`
	APIKeys    []intake.APIKey `toml:"api_key"`
	Screening  Screening       `toml:"screening,omitempty"`
	// Webhooks are the receivers of events.
	Webhooks []notify.Config `toml:"webhook,omitempty"`
	// TLS is the certificate for `listen`.
	TLS service.TLS `toml:"tls,omitempty"`
	// Ops serves metrics and health checks.
	Ops service.Ops `toml:"ops"`
}

// Screening is the company's hook, which is asked about every payment before it is sent.
type Screening struct {
	// URL is your own hook, which is asked about every payment before that is sent.
	URL string `toml:"url"`
	// SecretFile is the file with the secret that signs those requests. Make one with `openssl rand -base64 32`.
	SecretFile string `toml:"secret_file"`
}

// Open reads the hook's secret. It returns nil if there is no hook.
func (s Screening) Open() (dispatch.Screener, error) {
	if s == (Screening{}) {
		return nil, nil
	}
	return dispatch.NewHook(s.URL, s.SecretFile)
}

// DefaultConfig holds the settings that a file may leave out.
func DefaultConfig() Config {
	return Config{
		MaxQueue:           service.Duration{Duration: 2 * time.Minute},
		SendRate:           2_000,
		Retention:          service.Duration{Duration: 50 * time.Hour}, // All of yesterday can be exported all day, even when the clocks change.
		StatementRetention: service.Duration{Duration: 100 * 24 * time.Hour},
	}
}

// LoadConfig reads and validates a file.
func LoadConfig(path string) (Config, error) {
	config := DefaultConfig()
	err := errors.Join(configfile.CheckAmounts(path, "float", "max_amount", "daily_amount"), configfile.Load(path, &config))
	configfile.Resolve(path, &config.Deployment, &config.DataDir, &config.SignersCA, &config.Screening.SecretFile)
	configfile.Resolve(path, config.Key.Files()...)
	configfile.Resolve(path, config.SponsorKey.Files()...)
	configfile.Resolve(path, config.Brindle.files()...)
	config.Routes.Resolve(path, (*RouteConfig).files)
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
	case (c.DataDir == "") == (c.Database == ""):
		return errors.New("one of data_dir and database is required")
	case c.Database != "" && !database.IsPostgres(c.Database):
		return errors.New("database must be a postgres:// URL")
	case c.MaxQueue.Duration <= 0 || c.SendRate <= 0:
		return errors.New("max_queue and send_rate must be positive")
	case c.Retention.Duration < time.Minute:
		return errors.New(`retention must be at least "1m", and longer than any client goes on repeating a request`)
	case c.StatementRetention.Duration < time.Minute:
		return errors.New(`statement_retention must be at least "1m"`)
	case c.Screening != Screening{} && (!webhook.IsURL(c.Screening.URL) || c.Screening.SecretFile == ""):
		return errors.New("[screening] needs an http or https url, and a secret_file")
	}
	file := client.File{DeploymentFile: c.Deployment, Config: c.Client(nil, Route{RouteConfig: c.Brindle})}
	file.Routes = configfile.Routes[client.NodeConfig]{}
	for name, table := range c.Routes {
		file.Routes[name] = table.NodeConfig
	}
	return errors.Join(file.Validate(), c.validateKeys(), c.validateAPIKeys(), c.PublicOrders.Validate(), c.validateWebhooks(),
		service.CheckListen("listen", c.Listen), c.TLS.Check("tls"), c.Ops.Validate())
}

func (c Config) validateKeys() error {
	if c.SponsorKey != (keys.Config{}) {
		if err := c.SponsorKey.Validate(); err != nil {
			return fmt.Errorf("[sponsor_key] takes the same settings as [key]: %w", err)
		}
	}
	if len(c.Routes) == 0 && c.Brindle.Key == (keys.Config{}) { // Otherwise it takes the network file to tell whose it is.
		return c.Key.Validate()
	}
	return nil
}

func (c Config) validateWebhooks() error {
	var all []webhook.Config
	for _, hook := range c.Webhooks {
		if err := intake.CheckAccount(hook.Account); err != nil {
			return fmt.Errorf("webhook %s: %w", hook.Name, err)
		}
		all = append(all, hook.Config)
	}
	return webhook.Validate(all)
}

func (c Config) shownWebhooks() map[string][]payments.Webhook {
	byAccount := map[string][]payments.Webhook{}
	for _, hook := range c.Webhooks {
		byAccount[hook.Account] = append(byAccount[hook.Account], payments.Webhook{Name: hook.Name, URL: hook.URL})
	}
	return byAccount
}

// HasOwner reports whether the file has an API key that manages accounts.
func (c Config) HasOwner() bool {
	return slices.ContainsFunc(c.APIKeys, func(key intake.APIKey) bool { return slices.Contains(key.Scopes, intake.Owner) })
}

func (c Config) validateAPIKeys() error {
	if len(c.APIKeys) == 0 {
		return errors.New("there is no [[api_key]]; make one with `trestle gateway api-key`")
	}
	isTaken, firsts := map[string]bool{}, map[string]int{}
	for i, key := range c.APIKeys {
		if err := key.Validate(); err != nil {
			return fmt.Errorf("api_key %d: %w", i+1, err)
		}
		hash := strings.ToLower(key.SHA256)
		if isTaken[hash] {
			return fmt.Errorf("api_key %d has the sha256 of an earlier one", i+1)
		}
		isTaken[hash] = true
		if first, isNamed := firsts[key.Name]; !isNamed {
			firsts[key.Name] = i
		} else if !reflect.DeepEqual(key.Limits(), c.APIKeys[first].Limits()) { // Otherwise replacing a secret could drop them.
			return fmt.Errorf("api_key %d has the name of api_key %d, so it needs the same account, max_amount, daily_amount and daily_sponsored_gas", i+1, first+1)
		}
	}
	return nil
}

// Client is the configuration with which the gateway reaches one route of a network.
func (c Config) Client(network protocol.Network, route Route) client.Config {
	return client.Config{Network: network, Deployment: route.Deployment, Signers: c.Signers, SignersCA: c.SignersCA, Ashgrove: c.Ashgrove, Brindle: route.NodeConfig}
}

// Location is the database's URL or file.
func (c Config) Location() string { return cmp.Or(c.Database, filepath.Join(c.DataDir, DatabaseFile)) }
