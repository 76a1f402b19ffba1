// Package genesis works out the opening state of the two stand-in ledgers.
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
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/internal/evmtest"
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

// deployer has no key, and is the same for every network, so the contracts' addresses are too.
var deployer = common.BytesToAddress(crypto.Keccak256([]byte("trestle-lab deployer")))

// Deployment is where the bridge is, on every lab network.
var Deployment = evmtest.Deployment(deployer, 7_001, 7_002)

// coin is what every funded account has for gas.
var coin = new(big.Int).Exp(big.NewInt(10), big.NewInt(27), nil)

// Parties are the accounts that a network has keys for.
type Parties struct {
	Admin    common.Address // also collects the fees, which are zero
	Guardian common.Address
	Issuer   common.Address // of the dollar: mints, blocklists and pauses it
	Monitor  common.Address
	Signers  []common.Address
	// Senders need coin and nothing else: coordinators, for one.
	Senders []common.Address
	// Wallets are for people to try the bridge with. They have coin and dollars, and have approved nothing.
	Wallets []common.Address
}

// Spec is all that decides a network's opening state.
type Spec struct {
	Schedule *scenario.Schedule
	Parties  Parties
	Timelock uint32 // seconds; zero for the lab's default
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
	return cache.with(ctx, users{chain, opening.Balances}, func(base string) error {
		_, err := statedir.Extend(base, dir, contracts)
		return err
	})
}

// contracts returns the layer that goes over the users: the contracts, and the parties' coin.
func (s Spec) contracts(chain protocol.Side, opening scenario.Opening) (types.GenesisAlloc, error) {
	clock := time.Unix(0, 0)
	ledger := evmtest.NewChain(Deployment.End(chain).ChainID, &clock)
	if err := ledger.Deploy(Deployment.Route(chain.Outbound()), deployer, s.Parties.Issuer, s.settings(chain), s.setup(chain, opening.Refused)...); err != nil {
		return nil, err
	}
	alloc, err := dump(ledger.Tip().State)
	if err != nil {
		return nil, err
	}

	token := alloc[Deployment.End(chain).Token].Storage
	token[totalSupplySlot] = word(token[totalSupplySlot].Big().Uint64() + opening.Supply)

	p := s.Parties
	for _, party := range slices.Concat([]common.Address{p.Admin, p.Guardian, p.Issuer, p.Monitor}, p.Senders, p.Wallets) {
		alloc[party] = types.Account{Balance: coin}
	}
	if s.Schedule.Scenario.Flooded(chain) > 0 {
		alloc[scenario.Flooder] = types.Account{Nonce: 1, Code: flood.Code(Deployment.End(chain).Bridge)}
	}
	return alloc, nil
}

// setup returns the calls that follow the constructors.
func (s Spec) setup(chain protocol.Side, refused []common.Address) (calls []evmtest.Tx) {
	if chain == protocol.Brindle {
		for _, recipient := range refused {
			calls = append(calls, evmtest.Tx{From: s.Parties.Admin, To: Deployment.Brindle.Bridge, Data: bindings.NewMinter().PackSetRefused(recipient, true)})
		}
		return calls
	}
	dollar := bindings.NewDollarToken()
	asIssuer := func(input []byte) {
		calls = append(calls, evmtest.Tx{From: s.Parties.Issuer, To: Deployment.Ashgrove.Token, Data: input})
	}
	asIssuer(dollar.PackMint(Deployment.Ashgrove.Bridge, new(big.Int).SetUint64(s.Schedule.Opening(protocol.Brindle).Supply)))
	for _, wallet := range s.Parties.Wallets {
		asIssuer(dollar.PackMint(wallet, big.NewInt(WalletDollars*scenario.Unit)))
	}
	for _, account := range refused {
		asIssuer(dollar.PackBlacklist(account))
	}
	return calls
}

func (s Spec) settings(chain protocol.Side) bridge.Settings {
	p, settings := s.Parties, bridge.DefaultSettings(chain)
	settings.Caps, settings.Minimum = Caps(s.Schedule.Scenario, chain), scenario.FloodAmount
	settings.Signers, settings.Threshold = p.Signers, uint8(len(p.Signers)/2+1)
	settings.Admin, settings.Guardian, settings.FeeRecipient, settings.Monitors = p.Admin, p.Guardian, p.Admin, []common.Address{p.Monitor}
	settings.Timelock = cmp.Or(s.Timelock, timelockSeconds)
	for lane, depth := range s.Schedule.Scenario.Ledger(chain).Confirmations {
		settings.Confirmations[lane] = uint32(depth)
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
