package genesis

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/triedb"
)

// evm runs constructors and calls on an empty ledger in memory. After a failure it does nothing more, and
// accounts reports the failure.
type evm struct {
	config   runtime.Config
	database state.Database
	err      error
}

func newEVM(chainID uint64) *evm {
	rules := *params.AllDevChainProtocolChanges
	rules.ChainID = new(big.Int).SetUint64(chainID)
	// Preimages let the dump name addresses and slots, where the trie knows only their hashes.
	database := state.NewDatabase(triedb.NewDatabase(rawdb.NewMemoryDatabase(), &triedb.Config{Preimages: true}), nil)
	world, err := state.New(types.EmptyRootHash, database)
	return &evm{config: runtime.Config{ChainConfig: &rules, State: world}, database: database, err: err}
}

func (e *evm) deploy(name string, contract *bind.MetaData, arguments []byte, want common.Address) {
	if e.err != nil {
		return
	}
	e.config.Origin = deployer
	output, address, _, err := runtime.Create(append(common.FromHex(contract.Bin), arguments...), &e.config)
	if err != nil {
		e.err = fmt.Errorf("the %s's constructor refused its settings: %s", name, reason(contract, output, err))
	} else if address != want {
		e.err = fmt.Errorf("the %s landed at %s, not at %s", name, address, want)
	}
}

func (e *evm) call(from, to common.Address, input []byte) {
	if e.err != nil {
		return
	}
	e.config.Origin = from
	if output, _, err := runtime.Call(to, input, &e.config); err != nil {
		e.err = fmt.Errorf("call %#x on %s: %w %#x", input[:4], to, err, output)
	}
}

// reason names the contract's error in a revert's output.
func reason(contract *bind.MetaData, output []byte, failure error) string {
	if parsed, err := contract.ParseABI(); err == nil && len(output) >= 4 {
		if known, err := parsed.ErrorByID([4]byte(output)); err == nil {
			values, _ := known.Unpack(output)
			return fmt.Sprint(known.Name, values)
		}
	}
	return failure.Error()
}

// accounts returns all that the constructors and calls left behind.
func (e *evm) accounts() (types.GenesisAlloc, error) {
	if e.err != nil {
		return nil, e.err
	}
	root, err := e.config.State.Commit(params.Rules{}, 0)
	if err != nil {
		return nil, err
	}
	world, err := state.New(root, e.database)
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
