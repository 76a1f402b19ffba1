package network

import (
	"crypto/ecdsa"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"slices"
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

// Keys that belong to no process, and serve every route. A service's key has the service's name.
const (
	AdminKey    = "admin"
	GuardianKey = "guardian"
	IssuerKey   = "issuer" // of the dollar token
)

// Each route has its own copy of these keys, and of its coordinators', since each sends transactions on Ashgrove. See Plan.Own.
const (
	AttackerKey      = "attacker" // has coin on both ledgers, and no role
	CounterfeiterKey = "counterfeiter"
	FlooderKey       = "flooder"  // pays the gas of floods
	TreasuryKey      = "treasury" // the gateways'; only in a network that has them
	monitorKey       = "monitor"
)

const passwordFile, webhookSecretFile = "password", "webhook-secret"

// WalletKey names the key of the nth wallet, counted from 1.
func WalletKey(n int) string { return fmt.Sprintf("wallet-%d", n) }

// onwardKey names the key with which a coordinator carries on the onward transfers of every route.
func onwardKey(coordinator string) string { return "onward-" + coordinator }

// keyNames lists the route's keys. It covers at least the full shape, so that a light network has the same contracts as a full one.
func (p *Plan) keyNames() []string {
	names := []string{AdminKey, GuardianKey, IssuerKey, p.Own(AttackerKey), p.Own(FlooderKey), p.Own(monitorKey)}
	if slices.ContainsFunc(p.Scenario.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Counterfeit }) {
		names = append(names, p.Own(CounterfeiterKey))
	}
	for n := 1; n <= max(Full.Signers, p.Shape.Signers); n++ {
		names = append(names, numbered(Signer, n))
	}
	for n := 1; n <= Full.Coordinators; n++ {
		names = append(names, p.Own(numbered(Coordinator, n)), onwardKey(numbered(Coordinator, n)))
	}
	for n := 1; n <= p.Wallets; n++ {
		names = append(names, WalletKey(n))
	}
	return names
}

func (p *Plan) parties() genesis.Parties {
	parties := genesis.Parties{
		Admin: p.Accounts[AdminKey], Guardian: p.Accounts[GuardianKey], Issuer: p.Accounts[IssuerKey], Monitor: p.Accounts[p.Own(monitorKey)],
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

// ownAccounts lists every route's accounts that are not users'.
func (p *Plan) ownAccounts() (accounts []common.Address) {
	for _, route := range p.Routes() {
		parties := route.parties()
		accounts = slices.Concat(accounts, parties.Senders, parties.Coordinators, parties.Signers)
	}
	for n := 1; n <= p.Scenario.Fillers.Count; n++ {
		accounts = append(accounts, scenario.FillerUser(n).Address())
	}
	slices.SortFunc(accounts, common.Address.Cmp)
	return slices.Compact(accounts)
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
	keep := func(name string, key *keystore.Key) {
		if _, isShared := p.Accounts[name]; !isShared {
			p.Accounts[name] = key.Address
			encrypting.Go(func() error { return p.writeKey(name, key, password) })
		}
	}
	for _, route := range p.Routes() {
		for _, name := range route.keyNames() {
			key, err := newKey()
			if err != nil {
				return err
			}
			keep(name, key)
		}
		if p.Scenario.HasGateway() {
			keep(route.Own(TreasuryKey), keyOf(route.Scenario.TreasuryUser()))
		}
	}
	for n := 1; n <= p.Scenario.Fillers.Count; n++ {
		keep(numbered(Filler, n), keyOf(scenario.FillerUser(n)))
	}
	if p.Scenario.HasGateway() {
		p.APIKey = "trestle_" + rand.Text()
		secret := base64.StdEncoding.EncodeToString([]byte(rand.Text()))
		encrypting.Go(func() error { return fsutil.Replace(p.path(keysDir, webhookSecretFile), []byte(secret+"\n"), private) })
	}
	return encrypting.Wait()
}

// keyOf is the key of an account that the scenario funds.
func keyOf(user scenario.User) *keystore.Key {
	return &keystore.Key{Id: uuid.New(), Address: user.Address(), PrivateKey: user.Key()}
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
		return errors.Join(p.writeKey(process.Name, key, password), process.Kill()())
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
