package network

import (
	"crypto/ecdsa"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/keystore"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/lab/supervisor"
)

// Keys that belong to no process. A service's key has the service's name.
const (
	AdminKey    = "admin"
	GuardianKey = "guardian"
	IssuerKey   = "issuer"   // of the dollar token
	AttackerKey = "attacker" // has coin on both ledgers, and no role
	FlooderKey  = "flooder"  // pays the gas of floods
	TreasuryKey = "treasury" // the gateways'; only in a network that has them
	monitorKey  = "monitor"
)

const passwordFile = "password"

// WalletKey names the key of the nth wallet, counted from 1.
func WalletKey(n int) string { return fmt.Sprintf("wallet-%d", n) }

// keyNames covers at least the full shape, so that a light network has the same contracts as a full one.
func (p *Plan) keyNames() []string {
	names := []string{AdminKey, GuardianKey, IssuerKey, AttackerKey, FlooderKey, monitorKey}
	shape := Full
	shape.Signers = max(shape.Signers, p.Shape.Signers)
	for _, m := range shape.members() {
		if m.Role == Signer || m.Role == Coordinator {
			names = append(names, m.Name)
		}
	}
	for n := 1; n <= p.Wallets; n++ {
		names = append(names, WalletKey(n))
	}
	return names
}

func (p *Plan) parties() genesis.Parties {
	parties := genesis.Parties{
		Admin: p.Accounts[AdminKey], Guardian: p.Accounts[GuardianKey], Issuer: p.Accounts[IssuerKey], Monitor: p.Accounts[monitorKey],
	}
	for _, name := range p.keyNames() {
		switch kind, _, _ := strings.Cut(name, "-"); kind {
		case string(Signer):
			parties.Signers = append(parties.Signers, p.Accounts[name])
		case string(Coordinator):
			parties.Coordinators = append(parties.Coordinators, p.Accounts[name])
		case "wallet":
			parties.Wallets = append(parties.Wallets, p.Accounts[name])
		default:
			parties.Senders = append(parties.Senders, p.Accounts[name])
		}
	}
	return parties
}

// generateKeys writes a standard encrypted keystore for each key. The scrypt is light, since their one password
// lies beside them: what is exercised is the path that a real operator's key takes.
func (p *Plan) generateKeys() error {
	password := rand.Text()
	if err := fsutil.Replace(p.PasswordFile(), []byte(password+"\n"), private); err != nil {
		return err
	}
	p.Accounts = map[string]common.Address{}
	var encrypting errgroup.Group
	for _, name := range p.keyNames() {
		key, err := newKey()
		if err != nil {
			return err
		}
		p.Accounts[name] = key.Address
		encrypting.Go(func() error { return p.writeKey(name, key, password) })
	}
	if p.Scenario.HasGateway() {
		p.Accounts[TreasuryKey], p.APIKey = scenario.Treasury, "trestle_"+rand.Text()
		key := &keystore.Key{Id: uuid.New(), Address: scenario.Treasury, PrivateKey: p.Scenario.TreasuryUser().Key()}
		encrypting.Go(func() error { return p.writeKey(TreasuryKey, key, password) })
	}
	return encrypting.Wait()
}

func newKey() (*keystore.Key, error) {
	private, err := crypto.GenerateKey()
	if err != nil {
		return nil, err
	}
	return &keystore.Key{Id: uuid.New(), Address: crypto.PubkeyToAddress(private.PublicKey), PrivateKey: private}, nil
}

func (p *Plan) writeKey(name string, key *keystore.Key, password string) error {
	data, err := keystore.EncryptKey(key, password, keystore.LightScryptN, 1)
	if err != nil {
		return err
	}
	return fsutil.Replace(p.Keystore(name), data, private)
}

// Rekey makes a new key for a service. install puts it in place of the old one and restarts the service.
// Accounts goes on naming the key that genesis knew.
func (p *Plan) Rekey(process *supervisor.Process) (address common.Address, install func() error, err error) {
	password, err := p.password()
	if err != nil {
		return address, nil, err
	}
	key, err := newKey()
	if err != nil {
		return address, nil, err
	}
	return key.Address, func() error {
		err := p.writeKey(process.Name, key, password)
		return errors.Join(err, process.Kill()())
	}, nil
}

func (p *Plan) password() (string, error) {
	text, err := os.ReadFile(p.PasswordFile())
	return strings.TrimSpace(string(text)), err
}

// Keystore is the path of the named key's file.
func (p *Plan) Keystore(name string) string { return p.path(keysDir, name+".json") }

// PasswordFile is the path of the file that opens every keystore.
func (p *Plan) PasswordFile() string { return p.path(keysDir, passwordFile) }

// Key decrypts the named key.
func (p *Plan) Key(name string) (*ecdsa.PrivateKey, error) {
	password, err := p.password()
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(p.Keystore(name))
	if err != nil {
		return nil, err
	}
	key, err := keystore.DecryptKey(data, password)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", p.Keystore(name), err)
	}
	return key.PrivateKey, nil
}
