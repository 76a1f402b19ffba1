package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// arbSys is the precompile by which the contracts recognize an Arbitrum chain.
var arbSys = common.BytesToAddress([]byte{100})

var errRefused = errors.New("its constructor refuses the settings")

// sandbox runs constructors in memory. Their calls of the contracts that exist already go to the ledger.
type sandbox struct {
	evm     *vm.EVM
	world   *state.StateDB
	outside vm.PrecompiledContracts
	failure error // of a request
}

// onLedger stands in for a contract of the ledger.
type onLedger func(input []byte) ([]byte, error)

func (call onLedger) Run(input []byte) ([]byte, error) { return call(input) }
func (onLedger) RequiredGas([]byte) uint64             { return 0 }
func (onLedger) Name() string                          { return "ledger" }

func (c Contract) newSandbox(ctx context.Context, at common.Hash, existing []common.Address) (*sandbox, error) {
	precompile, err := c.nodes.Code(ctx, arbSys, at)
	if err != nil {
		return nil, err
	}
	if len(precompile) > 0 {
		existing = append(existing, arbSys)
	}
	world, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return nil, err
	}
	s := &sandbox{world: world, outside: vm.PrecompiledContracts{}}
	for _, contract := range existing {
		world.SetCode(contract, []byte{0}, 0)
		s.outside[contract] = onLedger(func(input []byte) ([]byte, error) {
			output, err := c.nodes.Call(ctx, ethereum.CallMsg{To: &contract, Data: input}, at)
			if !ethrpc.IsRevert(err) {
				s.failure = cmp.Or(s.failure, err)
			}
			return output, err
		})
	}
	rules := *params.AllDevChainProtocolChanges
	rules.ChainID = new(big.Int).SetUint64(c.local.ChainID)
	s.evm = runtime.NewEnv(&runtime.Config{
		ChainConfig: &rules, State: world, BlockNumber: new(big.Int), GasPrice: new(big.Int), Random: new(common.Hash),
	})
	s.evm.SetPrecompiles(s.outside)
	return s, nil
}

// create runs a constructor, and returns the code that it leaves at the address and the gas that it took to run.
func (s *sandbox) create(address common.Address, creation bridge.Creation) (code []byte, gas uint64, err error) {
	// The creation code is called as if it were the contract, so it runs at that address and returns the runtime code.
	delete(s.outside, address)
	s.world.SetCode(address, creation.Input(), 0)
	code, gas, err = s.call(address, nil)
	s.world.SetCode(address, code, 0)
	return code, gas, err
}

func (s *sandbox) address(contract common.Address, getter []byte) (common.Address, error) {
	output, _, err := s.call(contract, getter)
	return common.BytesToAddress(output), err
}

func (s *sandbox) call(contract common.Address, input []byte) (_ []byte, gas uint64, _ error) {
	const plenty = 1 << 32
	output, left, err := s.evm.Call(common.Address{}, contract, input, vm.NewGasBudget(plenty, 0), new(uint256.Int))
	if err == nil || s.failure != nil {
		return output, plenty - left.ExecutionGas, s.failure
	}
	if revert, known := bridge.ParseRevert(output); known {
		err = revert
	}
	return nil, 0, fmt.Errorf("%w: %w", errRefused, err)
}
