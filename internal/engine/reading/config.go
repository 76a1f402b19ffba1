package reading

import (
	"cmp"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// Config says where the bridge is.
type Config struct {
	// Deployment is that of the route in use. LoadFile sets the first route's, and On another's.
	Deployment protocol.Deployment `toml:"-"`
	// Network lists all routes. Without it, the Deployment is the only one.
	Network protocol.Network `toml:"-"`
	// Signers are the base URLs of the signers' feeds. List all of them, each once.
	Signers []string `toml:"signers"`
	// SignersCA is a PEM file of authorities to trust for the feeds, besides the system's.
	SignersCA string `toml:"signers_ca,omitempty"`
	// Ashgrove has the nodes of the home ledger, and Brindle those of the destination of the route in use.
	Ashgrove NodeConfig `toml:"ashgrove"`
	Brindle  NodeConfig `toml:"brindle,omitempty"`
	// Routes is one table for each other route that you use, with the same keys as `[brindle]`.
	Routes configfile.Routes[NodeConfig] `toml:"route,omitempty"`
	// CacheDir is a folder for payrolls' records and for history that is slow to read. The commands default to `trestle` in your
	// cache folder.
	CacheDir string `toml:"cache_dir,omitempty"`
	// KeepPending keeps the client from replacing a transaction of the key that it did not send. By default it replaces one
	// that has held up a payment for six blocks.
	KeepPending bool `toml:"-"`
	// Trouble, if set, is told why a call that sends is still waiting. Concurrent calls may call it concurrently.
	Trouble func(error) `toml:"-"`
	// Quoted, if set, is given the quote of each single order that has passed its checks, before that is signed.
	Quoted func(Quote) `toml:"-"`

	isNamed bool
}

// NodeConfig says how to reach one ledger.
type NodeConfig struct {
	// URLs are the ledger's nodes, by ws or http: one, or three or more, of which more than half must agree.
	URLs []string `toml:"urls"`
	// MaxFeeGwei is the highest gas price to pay.
	MaxFeeGwei uint64 `toml:"max_fee_gwei,omitempty"`
	// MaxHeadAge is how old the newest block may be before the answer is "cannot tell". On a chain without empty blocks, set it
	// above the longest idle time.
	MaxHeadAge Duration `toml:"max_head_age,omitempty"`
}

// IsSet reports whether it lists any node.
func (n NodeConfig) IsSet() bool { return len(n.URLs) > 0 }

func (n NodeConfig) check(key string) error {
	if n.MaxHeadAge.Duration < 0 {
		return errors.New("max_head_age must be positive")
	}
	return ethrpc.CheckURLs(key+".urls", n.URLs...)
}

func (n NodeConfig) withDefaults() NodeConfig {
	n.MaxFeeGwei, n.MaxHeadAge.Duration = cmp.Or(n.MaxFeeGwei, DefaultMaxFeeGwei), cmp.Or(n.MaxHeadAge.Duration, DefaultMaxHeadAge)
	return n
}

// Duration is a time.Duration that a file writes as "40s".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

func (c Config) check() error {
	return errors.Join(feed.CheckURLs(c.Signers), c.Ashgrove.check(protocol.Ashgrove.String()),
		c.Routes.Check(c.Brindle, func(key string, nodes NodeConfig) error { return nodes.check(key) }))
}

// File is a client's TOML file. Its paths are relative to its own folder.
type File struct {
	// DeploymentFile is the path of the public network file, or of one route's deployment file.
	DeploymentFile string `toml:"deployment"`
	Config
	// Key is the sender's key. It is needed only to send.
	Key KeyFile `toml:"key"`
}

// LoadFile reads a client's file, and the network or deployment file that it names.
func LoadFile(path string) (file File, err error) {
	if err := configfile.Load(path, &file); err != nil {
		return File{}, err
	}
	configfile.Resolve(path, &file.DeploymentFile, &file.SignersCA, &file.CacheDir)
	configfile.Resolve(path, (*keys.Config)(&file.Key).Files()...)
	if file.Network, err = configfile.LoadNetwork(file.DeploymentFile); len(file.Network) > 0 {
		file.Deployment = file.Network[0].Deployment
	}
	if err != nil {
		return file, err
	}
	served, err := file.Routes.Served(file.Network, file.Brindle)
	if err != nil {
		return File{}, fmt.Errorf("%s: %w", path, err)
	}
	file.Routes = nil
	for _, route := range served {
		file.setNodes(route.Name, route.Table)
	}
	return file, nil
}

// Validate reports missing or malformed settings.
func (f File) Validate() error {
	if f.DeploymentFile == "" {
		return errors.New("deployment is required")
	}
	return f.check()
}

// Key signs for one account. Implement it to keep the key in a hardware module.
type Key interface {
	Address() common.Address
	// Sign returns r, s and v, with s in the lower half and v 0 or 1.
	Sign(digest common.Hash) ([65]byte, error)
}

// NewKey wraps a key that the process holds.
func NewKey(private *ecdsa.PrivateKey) Key { return keys.InMemory(private) }

// KeyFile is an encrypted keystore, in the Web3 Secret Storage format, or a key in a hardware module or a KMS.
type KeyFile struct {
	Keystore     string `toml:"keystore"`
	PasswordFile string `toml:"password_file"`
	PKCS11       PKCS11 `toml:"pkcs11,omitempty"`
	AWSKMS       KMS    `toml:"aws_kms,omitempty"`    // needs an import of package kms/awskms
	GoogleKMS    KMS    `toml:"google_kms,omitempty"` // needs an import of package kms/googlekms
}

// PKCS11 names a key in a hardware module.
type PKCS11 = keys.PKCS11

// KMS names a key in a cloud's key management service.
type KMS = keys.KMS

// Address returns the key's address. It does not unlock a keystore that states its address, as nearly all do.
func (k KeyFile) Address() (common.Address, error) {
	if err := keys.Config(k).Validate(); err != nil {
		return common.Address{}, err
	}
	return keys.AddressOf(keys.Config(k))
}

// Open unlocks the key.
func (k KeyFile) Open() (Key, error) {
	if err := keys.Config(k).Validate(); err != nil {
		return nil, err
	}
	return keys.Open(keys.Config(k))
}
