// Package evmtest runs the shipped contracts in memory, for tests and for the lab.
//
// An EVM executes transactions, a Chain mines and reorganizes blocks of them, a Node serves a Chain as an
// ethrpc.Client with the faults of a real node, and a Delivery is signed by whichever keys the caller holds.
package evmtest

import (
	"cmp"
	"errors"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/ethrpc"
)

// EVM is go-ethereum's EVM over states that are never hashed, which makes a block cheap.
type EVM struct {
	Rules      *params.ChainConfig
	isArbitrum bool
	branch     []Block // for BLOCKHASH, which gives zero without it
}

// NewEVM returns an EVM under Osaka's rules.
func NewEVM(chainID uint64) EVM {
	rules := *params.AllDevChainProtocolChanges
	rules.ChainID, rules.BogotaTime = new(big.Int).SetUint64(chainID), nil
	return EVM{Rules: &rules}
}

// Tx is a transaction that needs no signature and takes its sender's next nonce.
type Tx struct {
	From, To common.Address
	Data     []byte
	Value    uint64 // in wei
	// With a Gas limit, the sender pays the base fee. Without one, gas is free and even a contract can be the sender.
	Gas uint64
	// Hash is the hash that the logs carry. It defaults to the block's.
	Hash common.Hash
	// Effect, if set, runs instead of a call, and can change the state as no transaction could.
	Effect func(*state.StateDB)

	creates bool
}

// Creation returns a transaction that creates a contract.
func Creation(from common.Address, code []byte) Tx { return Tx{From: from, Data: code, creates: true} }

// message is a call, or a creation if to is nil.
func message(from common.Address, to *common.Address, data []byte) Tx {
	if to == nil {
		return Creation(from, data)
	}
	return Tx{From: from, To: *to, Data: data}
}

// Receipt is the result of a transaction. PeakGas is GasUsed before refunds.
type Receipt struct {
	GasUsed, PeakGas uint64
	Err              error
	Logs             []types.Log
}

func (e EVM) at(header ethrpc.Header, world *state.StateDB) (*vm.EVM, *logKeeper) {
	keeper := &logKeeper{StateDB: world, marks: map[int]int{}}
	number, random := new(big.Int).SetUint64(header.Number), common.Hash{}
	if e.isArbitrum {
		number, random = new(big.Int).SetUint64(header.Time/12), common.BigToHash(number)
	}
	evm := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, Random: &random, GasLimit: params.MaxTxGas,
		BlockNumber: number, Time: header.Time, BaseFee: header.BaseFee, CostPerStateByte: params.CostPerStateByte, GetHash: e.hashAt,
	}, keeper, e.Rules, vm.Config{NoBaseFee: true})
	evm.SetJumpDestCache(&analyses)
	return evm, keeper
}

func (e EVM) hashAt(number uint64) common.Hash {
	if len(e.branch) == 0 || number-e.branch[0].Number >= uint64(len(e.branch)) {
		return common.Hash{}
	}
	return e.branch[number-e.branch[0].Number].Hash
}

// Apply runs a transaction as a block would, intrinsic gas included. It fails if no block could hold the transaction.
func (e EVM) Apply(header ethrpc.Header, world *state.StateDB, tx Tx) (Receipt, error) {
	defer world.Finalise(e.Rules.Rules(new(big.Int).SetUint64(header.Number), true, header.Time))
	return e.execute(header, world, tx)
}

// Try is Apply, but leaves the state as it was.
func (e EVM) Try(header ethrpc.Header, world *state.StateDB, tx Tx) (Receipt, error) {
	defer world.RevertToSnapshot(world.Snapshot())
	return e.execute(header, world, tx)
}

func (e EVM) execute(header ethrpc.Header, world *state.StateDB, tx Tx) (Receipt, error) {
	evm, keeper := e.at(header, world)
	defer evm.Release()
	if tx.Effect != nil {
		tx.Effect(world)
		return Receipt{}, nil
	}
	price, zero := uint256.MustFromBig(header.BaseFee), new(uint256.Int)
	message := &core.Message{
		From: tx.From, To: &tx.To, Nonce: world.GetNonce(tx.From), Data: tx.Data, GasLimit: tx.Gas,
		Value: uint256.NewInt(tx.Value), GasPrice: price, GasFeeCap: price, GasTipCap: zero,
	}
	if tx.Gas == 0 {
		message.GasLimit, message.GasPrice, message.GasFeeCap = 1<<30, zero, zero
		message.SkipEOACheck().SkipGasLimitCapCheck()
	}
	if e.isArbitrum {
		message.SkipGasLimitCapCheck()
	}
	if tx.creates {
		message.To = nil
	}
	result, err := core.ApplyMessage(evm, message, core.NewGasPool(message.GasLimit))
	if err != nil {
		return Receipt{}, err
	}
	for i := range keeper.logs {
		log := &keeper.logs[i]
		log.BlockNumber, log.BlockHash, log.TxHash = header.Number, header.Hash, cmp.Or(tx.Hash, header.Hash)
	}
	return Receipt{result.UsedGas, result.MaxUsedGas, nodeError(result.Revert(), result.Err), keeper.logs}, nil
}

// Call is eth_call. It undoes its changes to the state, but is not safe for concurrent use of one state.
func (e EVM) Call(header ethrpc.Header, world *state.StateDB, call ethereum.CallMsg) ([]byte, error) {
	evm, _ := e.at(header, world)
	defer evm.Release()
	evm.SetTxContext(vm.TxContext{Origin: call.From, GasPrice: new(uint256.Int)})
	rules, gas := evm.GetRules(), params.MaxTxGas
	if call.Gas != 0 {
		intrinsic, err := core.IntrinsicGas(call.Data, nil, nil, call.From, call.To, new(uint256.Int), rules)
		if err != nil || call.Gas < intrinsic {
			return nil, cmp.Or(err, core.ErrIntrinsicGas)
		}
		gas = call.Gas - intrinsic
	}
	world.Prepare(rules, call.From, common.Address{}, call.To, vm.ActivePrecompiles(rules), nil)
	defer world.RevertToSnapshot(world.Snapshot())
	if call.To == nil {
		output, _, _, err := evm.Create(call.From, call.Data, vm.NewGasBudget(gas, 0), new(uint256.Int))
		return output, nodeError(output, err)
	}
	output, _, err := evm.Call(call.From, *call.To, call.Data, vm.NewGasBudget(gas, 0), valueOf(call))
	return output, nodeError(output, err)
}

func valueOf(call ethereum.CallMsg) *uint256.Int {
	return uint256.MustFromBig(cmp.Or(call.Value, common.Big0))
}

// nodeError gives a revert the form in which a node reports it.
func nodeError(output []byte, err error) error {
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

// jumpDests implements vm.JumpDestCache. An analysis depends on the code alone, so all EVMs share them.
type jumpDests struct{ byCode sync.Map }

var analyses jumpDests

func (j *jumpDests) Load(code common.Hash) (vm.BitVec, bool) {
	value, _ := j.byCode.Load(code)
	analysis, found := value.(vm.BitVec)
	return analysis, found
}

func (j *jumpDests) Store(code common.Hash, analysis vm.BitVec) { j.byCode.Store(code, analysis) }
