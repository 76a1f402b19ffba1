package chain

import (
	"errors"
	"math"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
)

// Gas bounds a transaction's time only loosely: some operations take ten times as long for each unit as the bridge's
// batches do. So those also count as work, of which a transaction has as many units as it has gas, and at least
// minWork. A unit takes 8 ns at most. Blocks depend on these numbers, as they do on the prices of gas.
const (
	minWork            = 200_000_000
	precompileWork     = 20 // for each unit of its gas
	transientStoreWork = 1_000
	coldAccessWork     = 5_000 // an account or a slot
	hashWork           = 4     // for each unit of KECCAK256's gas
	// Watching each instruction slows the EVM, and a transaction with this much gas or less is quick whichever it runs.
	maxUnwatchedGas = 30_000_000
)

var errTooMuchWork = errors.New("the transaction has used up its work")

// meter is the EVM's view of a draft's state. It counts a transaction's work.
type meter struct {
	*state.StateDB
	left  uint64
	spent uint64 // by all of the draft's transactions
}

// run returns errTooMuchWork as soon as execute has used up its work, and the caller must then revert the state.
// It takes a panic to get out, because a cancelled EVM stops only at a jump, and a recursive call needs none.
func (m *meter) run(work uint64, execute func() error) (err error) {
	m.left = work
	defer func() {
		m.spent += work - m.left
		m.left = math.MaxUint64
		switch cause := recover(); cause {
		case nil:
		case any(errTooMuchWork):
			err = errTooMuchWork
		default:
			panic(cause)
		}
	}()
	return execute()
}

func (m *meter) spend(work uint64) {
	if work > m.left {
		m.left = 0
		panic(errTooMuchWork)
	}
	m.left -= work
}

func (m *meter) AddAddressToAccessList(address common.Address) {
	m.spend(coldAccessWork)
	m.StateDB.AddAddressToAccessList(address)
}

func (m *meter) AddSlotToAccessList(address common.Address, slot common.Hash) {
	m.spend(coldAccessWork)
	m.StateDB.AddSlotToAccessList(address, slot)
}

func (m *meter) SetTransientState(address common.Address, key, value common.Hash) {
	m.spend(transientStoreWork)
	m.StateDB.SetTransientState(address, key, value)
}

// instructionWork is each instruction's, beyond the two units that all count.
var instructionWork = [256]uint64{
	vm.DIV: 15, vm.SDIV: 15, vm.MOD: 15, vm.SMOD: 15, vm.ADDMOD: 15, vm.MULMOD: 30,
	vm.SELFBALANCE: 10, vm.BALANCE: 30, vm.EXTCODESIZE: 30, vm.EXTCODEHASH: 30, vm.EXTCODECOPY: 30,
	vm.SLOAD: 50, vm.TLOAD: 30, vm.SSTORE: 200,
	vm.CALL: 200, vm.CALLCODE: 200, vm.DELEGATECALL: 200, vm.STATICCALL: 200,
}

func (m *meter) onInstruction(_ uint64, op byte, _, cost tracing.Gas, _ tracing.OpContext, _ []byte, _ int, err error) {
	if err != nil {
		return // It was not paid for, and does not run.
	}
	if vm.OpCode(op) == vm.KECCAK256 {
		m.spend(cost.Execution * hashWork)
	}
	m.spend(2 + instructionWork[op])
}

// watch makes an EVM's precompiles count their work.
func (m *meter) watch(evm *vm.EVM) {
	precompiles := vm.ActivePrecompiledContracts(evm.GetRules())
	for address, precompile := range precompiles {
		precompiles[address] = meteredPrecompile{precompile, m}
	}
	evm.SetPrecompiles(precompiles)
}

type meteredPrecompile struct {
	vm.PrecompiledContract
	meter *meter
}

// Run is called only once the gas has been paid, so the product cannot overflow.
func (p meteredPrecompile) Run(input []byte) ([]byte, error) {
	p.meter.spend(p.RequiredGas(input) * precompileWork)
	return p.PrecompiledContract.Run(input)
}

// unaffordable is a precompile that every call runs out of gas in.
type unaffordable struct{ vm.PrecompiledContract }

func (unaffordable) RequiredGas([]byte) uint64 { return math.MaxUint64 }
