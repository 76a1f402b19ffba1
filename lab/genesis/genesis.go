// Package genesis works out the opening state of the stand-in ledgers.
//
// A state has two layers. The users, who may be millions, are written straight into storage, and cached. The
// contracts go on top, deployed by running their real constructors with the keys of one network. The same Spec
// gives the same state on any machine.
package genesis

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/adversary/flood"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// What the lab deploys with, where a scenario does not say.
const (
	timelockSeconds = 5 // short enough to rehearse a repair; a real deployment wants days
	// burstRefill goes with a burst cap that a scenario sets without a refill time.
	burstRefill = 40 * time.Second

	// WalletDollars is what each of Parties.Wallets starts with on Ashgrove.
	WalletDollars = 1_000_000
)

// cacheFrom is the number of users from which their state is worth caching.
const cacheFrom = 20_000

// coin is what every funded account has for gas.
var coin = new(big.Int).Exp(big.NewInt(10), big.NewInt(27), nil)

// Parties are the accounts that one route has keys for. The admin and the guardian each act through an Executor.
type Parties struct {
	Admin    common.Address // also collects the fees, which are zero
	Guardian common.Address
	Issuer   common.Address // of the dollar: mints, blocklists and pauses it
	Monitor  common.Address
	Signers  []common.Address
	// Coordinators have coin, and are listed in the Slot.
	Coordinators []common.Address
	// Senders need coin and nothing else.
	Senders []common.Address
	// Wallets are for people to try the bridge with. They have coin and dollars, and have approved nothing.
	Wallets []common.Address
}

// Spec is all that decides a network's opening state.
type Spec struct {
	// Schedule is that of the route whose ledger is to be written. Any route's gives the same Ashgrove.
	Schedule *scenario.Schedule
	Parties  []Parties // by route
	Timelock uint32    // seconds; zero for the lab's default
	// Release is as in evmtest.Chain.
	Release bridge.Release
	// Root is the repository's folder, from which a scenario with USDC gets that token's code.
	Root string
}

// Caps returns the caps of one ledger's inbox.
func Caps(s *scenario.Scenario, chain protocol.Side) protocol.CapLimits {
	caps := protocol.DefaultCaps[chain]
	daily := [2]uint64{protocol.Ashgrove: s.Caps.DailyPayout, protocol.Brindle: s.Caps.DailyMint}[chain]
	caps.Daily = cmp.Or(protocol.Amount(daily)*protocol.Unit, caps.Daily)
	if s.Caps.Burst > 0 {
		caps.Burst, caps.Refill = protocol.Amount(s.Caps.Burst)*protocol.Unit, burstRefill
	}
	caps.Refill = cmp.Or(s.Caps.BurstRefill.Duration, caps.Refill)
	return caps
}

// Write creates the folder dir with one ledger's opening state, in the form of package statedir.
func (s Spec) Write(ctx context.Context, chain protocol.Side, dir string, cache Cache) error {
	opening := s.Schedule.Opening(chain)
	contracts, err := s.contracts(chain, opening)
	if err != nil {
		return fmt.Errorf("deploy on %s: %w", chain, err)
	}
	if len(opening.Balances) < cacheFrom {
		scratch, err := os.MkdirTemp(filepath.Dir(dir), "users-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(scratch)
		cache = Cache(scratch)
	}
	shared, own := usersOf(s.Schedule, chain, opening).split(opening.Population)
	return cache.with(ctx, shared, func(base string) error {
		_, err := statedir.Extend(base, dir, own.under(contracts))
		return err
	})
}

// on lists the specs of the routes that have contracts on one of this route's ledgers.
func (s Spec) on(chain protocol.Side) (routes []Spec) {
	if chain == protocol.Brindle {
		return []Spec{s}
	}
	for _, s.Schedule = range s.Schedule.Routes() {
		routes = append(routes, s)
	}
	return routes
}

func (s Spec) route() Route     { return Route(s.Schedule.Scenario.Route()) }
func (s Spec) parties() Parties { return s.Parties[s.route()] }

// contracts returns the layer that goes over the users: the contracts, and the parties' coin.
func (s Spec) contracts(chain protocol.Side, opening scenario.Opening) (types.GenesisAlloc, error) {
	end, routes := s.route().Deployment().End(chain), s.on(chain)
	token, setup, err := s.setup(chain, opening.Refused)
	if err != nil {
		return nil, err
	}
	ledger := evmtest.NewChain(end.ChainID, new(time.Unix(0, 0)))
	ledger.Release = s.Release
	for _, spec := range routes {
		deployment := evmtest.AsReleased(spec.route().Deployment(), s.Release)
		if err := ledger.Deploy(deployment.Leg(chain.Outbound()), spec.route().deployer(), s.parties().Issuer, spec.settings(chain), setup...); err != nil {
			return nil, err
		}
		ledger.Book(deployment.End(chain).Custodian)
		setup = nil
	}
	world, supply := ledger.Tip().State, layoutOf(s.Schedule.Scenario, chain).Supply
	world.SetState(token, supply, word(world.GetState(token, supply).Big().Uint64()+opening.Supply))
	ledger.Book(end.Custodian) // A mint's books follow the supply.
	alloc, err := dump(ledger.Tip().State)
	if err != nil {
		return nil, err
	}
	// USDC takes the stand-in's address, so that every network has the same deployment file.
	account := alloc[token]
	delete(alloc, token)
	for _, spec := range routes {
		delete(alloc, spec.route().dollar())
		p := spec.parties()
		for _, party := range slices.Concat([]common.Address{p.Admin, p.Guardian, p.Issuer, p.Monitor}, p.Coordinators, p.Senders, p.Wallets) {
			alloc[party] = types.Account{Balance: coin}
		}
		if spec.Schedule.Scenario.Flooded(chain) > 0 {
			alloc[scenario.Flooder] = types.Account{Nonce: 1, Code: flood.Code(spec.route().Deployment().End(chain).Bridge)}
		}
	}
	alloc[end.Token] = account
	return alloc, nil
}

// setup returns the transactions that follow the constructors, and the token that the users are to hold.
func (s Spec) setup(chain protocol.Side, refused []common.Address) (token common.Address, txs []evmtest.Tx, _ error) {
	end := s.route().Deployment().End(chain)
	if chain == protocol.Brindle {
		for _, recipient := range refused {
			txs = append(txs, evmtest.Tx{From: s.route().Address(chain, bridge.AdminPart), To: end.Custodian, Data: bridge.Mint.PackSetRefused(recipient, true)})
		}
		return end.Token, txs, nil
	}
	// The Escrow's books are opened from its balance of the stand-in, even if USDC then replaces that.
	txs = s.issue(end.Token, refused)
	if s.Schedule.Scenario.Dollar != scenario.USDC {
		return end.Token, txs, nil
	}
	contracts, err := thirdparty.Load(s.Root)
	if err != nil {
		return token, nil, err
	}
	token, creation := contracts.USDC(s.parties().Issuer, uint64(len(txs)))
	for _, tx := range creation {
		txs = append(txs, tx.From(s.parties().Issuer))
	}
	return token, append(txs, s.issue(token, refused)...), nil
}

// issue returns the issuer's calls of a dollar token, which fund the Escrows and the wallets, and fill the blocklist.
func (s Spec) issue(token common.Address, blocked []common.Address) (txs []evmtest.Tx) {
	dollar := bindings.NewDollarToken()
	call := func(input []byte) { txs = append(txs, evmtest.Tx{From: s.parties().Issuer, To: token, Data: input}) }
	for _, spec := range s.on(protocol.Ashgrove) {
		if backing := spec.Schedule.Opening(protocol.Brindle).Supply; backing > 0 { // USDC refuses to mint nothing.
			call(dollar.PackMint(spec.route().Deployment().Ashgrove.Custodian, new(big.Int).SetUint64(backing)))
		}
	}
	for _, wallet := range s.parties().Wallets {
		call(dollar.PackMint(wallet, big.NewInt(WalletDollars*scenario.Unit)))
	}
	for _, account := range blocked {
		call(dollar.PackBlacklist(account))
	}
	return txs
}

func (s Spec) settings(chain protocol.Side) bridge.Settings {
	p, settings := s.parties(), bridge.DefaultSettings(chain)
	settings.Caps, settings.Minimum = Caps(s.Schedule.Scenario, chain), scenario.FloodAmount
	settings.Signers, settings.Threshold = p.Signers, uint8(len(p.Signers)/2+1)
	settings.Admin, settings.Guardian, settings.FeeRecipient, settings.Monitors = p.Admin, p.Guardian, p.Admin, []common.Address{p.Monitor}
	settings.Timelock, settings.Coordinators = cmp.Or(s.Timelock, timelockSeconds), p.Coordinators
	settings.OneDeliveryPerBlock = chain == protocol.Brindle && s.Schedule.Scenario.Ledger(chain).TakesOneUpdate()
	for lane, depth := range s.Schedule.Scenario.Ledger(chain).Confirmations {
		settings.Confirmations[lane] = uint32(depth)
	}
	for _, other := range s.on(chain) {
		if to := other.route().Deployment(); other.route() != s.route() {
			settings.Routes = append(settings.Routes, bridge.RouteTo(to))
		}
	}
	return settings
}

// dump lists the accounts in a state, without their balances.
func dump(world *state.StateDB) (types.GenesisAlloc, error) {
	root, err := world.Commit(params.Rules{}, 0)
	if err == nil {
		world, err = state.New(root, world.Database())
	}
	if err != nil {
		return nil, err
	}
	alloc := types.GenesisAlloc{}
	for address, dumped := range world.RawDump(nil).Accounts {
		account := types.Account{Nonce: dumped.Nonce, Code: dumped.Code, Storage: map[common.Hash]common.Hash{}}
		for slot, word := range dumped.Storage {
			account.Storage[slot] = common.HexToHash(word)
		}
		alloc[common.HexToAddress(address)] = account
	}
	return alloc, nil
}
