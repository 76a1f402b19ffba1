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

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// What the lab deploys with, where a scenario does not say.
const (
	timelockSeconds = 5 // short enough to rehearse a repair; a real deployment wants days

	// WalletDollars is what each of Parties.Wallets starts with on Ashgrove.
	WalletDollars = 1_000_000
)

// cacheFrom is the number of users from which their state is worth caching.
const cacheFrom = 20_000

// deployer has no key, and is the same for every network, so the contracts' addresses are too.
var deployer = common.BytesToAddress(crypto.Keccak256([]byte("trestle-lab deployer")))

// Deployment is where the bridge is, on every lab network.
var Deployment = protocol.Deployment{
	Ashgrove: protocol.End{ChainID: 7_001, Token: crypto.CreateAddress(deployer, 0), Bridge: crypto.CreateAddress(deployer, 1)},
	Brindle:  protocol.End{ChainID: 7_002, Token: crypto.CreateAddress(minterAddress, 1), Bridge: minterAddress},
}

var minterAddress = crypto.CreateAddress(deployer, minterNonce)

// End is one ledger's half of Deployment.
func End(chain scenario.Chain) protocol.End {
	return [...]protocol.End{Deployment.Ashgrove, Deployment.Brindle}[chain]
}

// minterNonce follows the nonces used on Ashgrove, so that no address means one thing there and another on Brindle.
const minterNonce = 2

// coin is what every funded account has for gas.
var coin = new(big.Int).Exp(big.NewInt(10), big.NewInt(27), nil)

// Parties are the accounts that a network has keys for.
type Parties struct {
	Admin   common.Address
	Issuer  common.Address // of the dollar: mints, blocklists and pauses it
	Monitor common.Address
	Signers []common.Address
	// Senders need coin and nothing else: coordinators, for one.
	Senders []common.Address
	// Wallets are for people to try the bridge with. They have coin and dollars, and have approved nothing.
	Wallets []common.Address
}

// Spec is all that decides a network's opening state.
type Spec struct {
	Schedule *scenario.Schedule
	Parties  Parties
}

// Caps returns the daily and burst caps of one ledger's inbox, in base units.
func Caps(s *scenario.Scenario, chain scenario.Chain) (daily, burst uint64) {
	daily = [2]uint64{scenario.Ashgrove: s.Caps.DailyPayout, scenario.Brindle: s.Caps.DailyMint}[chain]
	return cmp.Or(daily*scenario.Unit, uint64(protocol.DefaultDailyCap)), cmp.Or(s.Caps.Burst*scenario.Unit, uint64(protocol.DefaultBurstCap))
}

// Write creates the folder dir with one ledger's opening state, in the form of package statedir.
func (s Spec) Write(ctx context.Context, chain scenario.Chain, dir string, cache Cache) error {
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
func (s Spec) contracts(chain scenario.Chain, opening scenario.Opening) (types.GenesisAlloc, error) {
	e := newEVM(End(chain).ChainID)
	if chain == scenario.Ashgrove {
		s.deployVault(e, opening.Refused)
	} else {
		s.deployMinter(e, opening.Refused)
	}
	alloc, err := e.accounts()
	if err != nil {
		return nil, err
	}

	token := alloc[End(chain).Token].Storage
	token[totalSupplySlot] = word(token[totalSupplySlot].Big().Uint64() + opening.Supply)

	p := s.Parties
	for _, party := range slices.Concat([]common.Address{p.Admin, p.Issuer, p.Monitor}, p.Senders, p.Wallets) {
		alloc[party] = types.Account{Balance: coin}
	}
	return alloc, nil
}

func (s Spec) deployVault(e *evm, blocked []common.Address) {
	vault, dollar, issuer := Deployment.Ashgrove.Bridge, Deployment.Ashgrove.Token, s.Parties.Issuer
	token := bindings.NewDollarToken()
	e.deploy("dollar", &bindings.DollarTokenMetaData, token.PackConstructor(issuer), dollar)
	e.deploy("Vault", &bindings.VaultMetaData, bindings.NewVault().PackConstructor(s.config(scenario.Ashgrove), dollar), vault)

	backing := s.Schedule.Opening(scenario.Brindle).Supply
	e.call(issuer, dollar, token.PackMint(vault, new(big.Int).SetUint64(backing)))
	for _, wallet := range s.Parties.Wallets {
		e.call(issuer, dollar, token.PackMint(wallet, big.NewInt(WalletDollars*scenario.Unit)))
	}
	for _, account := range blocked {
		e.call(issuer, dollar, token.PackBlacklist(account))
	}
}

func (s Spec) deployMinter(e *evm, refused []common.Address) {
	address, minter := Deployment.Brindle.Bridge, bindings.NewMinter()
	e.config.State.SetNonce(deployer, minterNonce, 0)
	e.deploy("Minter", &bindings.MinterMetaData, minter.PackConstructor(s.config(scenario.Brindle)), address)
	for _, recipient := range refused {
		e.call(s.Parties.Admin, address, minter.PackSetRefused(recipient, true))
	}
}

func (s Spec) config(chain scenario.Chain) bindings.Config {
	config := bindings.Config{
		RemoteChainId:  new(big.Int).SetUint64(End(chain.Other()).ChainID),
		Remote:         End(chain.Other()).Bridge,
		RemoteToken:    End(chain.Other()).Token,
		CheckpointSize: [2]uint32{protocol.DefaultDepositCheckpointSize, protocol.DefaultPayoutCheckpointSize}[chain],
		Signers:        slices.SortedFunc(slices.Values(s.Parties.Signers), common.Address.Cmp),
		Threshold:      uint8(len(s.Parties.Signers)/2 + 1),
		Admin:          s.Parties.Admin,
		Monitors:       []common.Address{s.Parties.Monitor},
		Timelock:       timelockSeconds,
	}
	config.DailyCap, config.BurstCap = Caps(s.Schedule.Scenario, chain)
	for lane, depth := range s.Schedule.Scenario.Ledger(chain).Confirmations {
		config.Depths[lane] = uint32(depth)
	}
	return config
}
