package sim

import (
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain"
)

// machine is go-ethereum's EVM over states that are never hashed, which is what makes a block cheap.
type machine struct {
	config    *params.ChainConfig
	jumpDests jumpDests
}

func newMachine(chainID uint64) machine {
	config := *params.AllDevChainProtocolChanges
	config.ChainID = new(big.Int).SetUint64(chainID)
	return machine{&config, jumpDests{}}
}

func (m machine) at(header chain.Header, world vm.StateDB) *vm.EVM {
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, Random: new(common.Hash), GasLimit: params.MaxTxGas,
		BlockNumber: new(big.Int).SetUint64(header.Number), Time: header.Time, BaseFee: header.BaseFee,
	}, world, m.config, vm.Config{})
	evm.SetJumpDestCache(m.jumpDests)
	return evm
}

// apply runs a transaction as a block would: intrinsic gas, fees and nonce included.
func (m machine) apply(header chain.Header, world *state.StateDB, tx *transaction) receipt {
	logged := &logKeeper{StateDB: world, marks: map[int]int{}}
	evm := m.at(header, logged)
	defer evm.Release()
	price := uint256.MustFromBig(header.BaseFee) // Nobody here looks at what tips cost.
	result := must(core.ApplyMessage(evm, &core.Message{
		From: tx.from, To: &tx.to, Nonce: world.GetNonce(tx.from), Data: tx.data, GasLimit: tx.gas,
		Value: new(uint256.Int), GasPrice: price, GasFeeCap: price, GasTipCap: new(uint256.Int),
	}, core.NewGasPool(params.MaxTxGas)))
	world.Finalise(evm.GetRules())

	for i := range logged.logs {
		log := &logged.logs[i]
		log.BlockNumber, log.BlockHash, log.TxHash = header.Number, header.Hash, tx.hash
	}
	return receipt{tx, result.UsedGas, failure(result.Revert(), result.Err), logged.logs}
}

// call is eth_call.
func (m machine) call(header chain.Header, world *state.StateDB, call ethereum.CallMsg) ([]byte, error) {
	evm := m.at(header, &logKeeper{StateDB: world, marks: map[int]int{}})
	defer evm.Release()
	rules, gas := evm.GetRules(), params.MaxTxGas
	if call.Gas != 0 {
		gas = call.Gas - must(core.IntrinsicGas(call.Data, nil, nil, call.From, call.To, new(uint256.Int), rules))
	}
	world.Prepare(rules, call.From, common.Address{}, call.To, vm.ActivePrecompiles(rules), nil)
	defer world.RevertToSnapshot(world.Snapshot())
	output, _, err := evm.Call(call.From, *call.To, call.Data, vm.NewGasBudget(gas, 0), new(uint256.Int))
	return output, failure(output, err)
}

// failure words an error as a node would.
func failure(output []byte, err error) error {
	if errors.Is(err, vm.ErrExecutionReverted) {
		return revert(hexutil.Encode(output))
	}
	return err
}

// revert implements rpc.DataError.
type revert string

func (revert) Error() string    { return vm.ErrExecutionReverted.Error() }
func (r revert) ErrorData() any { return string(r) }

// logKeeper takes the logs, which would otherwise pile up in the state and be copied with each block.
type logKeeper struct {
	*state.StateDB
	logs  []types.Log
	marks map[int]int // how many logs there were at each snapshot
}

func (k *logKeeper) AddLog(log *types.Log) { k.logs = append(k.logs, *log) }

func (k *logKeeper) Snapshot() int {
	id := k.StateDB.Snapshot()
	k.marks[id] = len(k.logs)
	return id
}

func (k *logKeeper) RevertToSnapshot(id int) {
	k.StateDB.RevertToSnapshot(id)
	k.logs = k.logs[:k.marks[id]]
}

// jumpDests implements vm.JumpDestCache.
type jumpDests map[common.Hash]vm.BitVec

func (j jumpDests) Load(code common.Hash) (vm.BitVec, bool) {
	analysis, found := j[code]
	return analysis, found
}

func (j jumpDests) Store(code common.Hash, analysis vm.BitVec) { j[code] = analysis }
