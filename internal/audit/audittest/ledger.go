// Package audittest runs the shipped contracts on two ledgers in memory, with a quorum that signs whatever it is
// told, so that a test can write any history and then read it as the audit would.
package audittest

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
)

// Ledger has one transaction a block. It implements the reading half of chain.Ledger.
type Ledger struct {
	chain.Ledger
	Blocks []Block
	// Hide makes the node leave logs out.
	Hide func(types.Log) bool

	rules params.ChainConfig
	clock *uint64 // shared with the other ledger
}

// Tx is a call.
type Tx struct {
	From, To common.Address
	Data     []byte
}

// Block is a successful transaction, and the state after it.
type Block struct {
	chain.Header
	Tx
	Logs    []types.Log
	GasUsed uint64

	state *state.StateDB
}

func newLedger(chainID uint64, clock *uint64) *Ledger {
	l := &Ledger{rules: *params.AllDevChainProtocolChanges, clock: clock}
	l.rules.ChainID, l.rules.OsakaTime, l.rules.BogotaTime = new(big.Int).SetUint64(chainID), nil, nil
	empty, _ := state.New(types.EmptyRootHash, state.NewDatabaseForTesting()) // An empty root is always there.
	l.Blocks = []Block{{Header: chain.Header{Hash: common.Hash{1}, Time: *clock}, state: empty}}
	return l
}

// Tip is the newest block.
func (l *Ledger) Tip() *Block { return &l.Blocks[len(l.Blocks)-1] }

func (l *Ledger) config(world *state.StateDB, from common.Address, at chain.Header) *runtime.Config {
	return &runtime.Config{
		ChainConfig: &l.rules, State: world, Origin: from, GasLimit: 1 << 30,
		BlockNumber: new(big.Int).SetUint64(at.Number), Time: at.Time,
	}
}

// Mine adds a block with the transaction, unless it reverts.
func (l *Ledger) Mine(tx Tx) error {
	*l.clock++
	parent := l.Tip()
	hash := crypto.Keccak256Hash(binary.BigEndian.AppendUint64(parent.Hash[:], *l.clock))
	block := Block{Header: chain.Header{Number: parent.Number + 1, Hash: hash, Parent: parent.Hash, Time: *l.clock}, Tx: tx, state: parent.state.Copy()}

	logged, config := len(block.state.Logs()), l.config(block.state, tx.From, block.Header)
	output, left, err := runtime.Call(tx.To, tx.Data, config)
	if err != nil {
		return fmt.Errorf("%w: %x", err, output)
	}
	for _, log := range block.state.Logs()[logged:] {
		block.Logs = append(block.Logs, types.Log{Address: log.Address, Topics: log.Topics, Data: log.Data, BlockNumber: block.Number, TxHash: hash})
	}
	block.state.Finalise(l.rules.Rules(config.BlockNumber, true, block.Time))
	block.GasUsed = config.GasLimit - left
	l.Blocks = append(l.Blocks, block)
	return nil
}

// Pass adds blocks in which nothing happens.
func (l *Ledger) Pass(blocks int) {
	for range blocks {
		_ = l.Mine(Tx{}) // A call to nobody cannot revert.
	}
}

// Wait moves the clock of both ledgers on.
func (l *Ledger) Wait(seconds uint64) { *l.clock += seconds }

// Rewind orphans the blocks after number, and returns their transactions.
func (l *Ledger) Rewind(number uint64) (orphans []Tx) {
	for _, block := range l.Blocks[number+1:] {
		orphans = append(orphans, block.Tx)
	}
	l.Blocks = l.Blocks[:number+1]
	return orphans
}

// SetBalance writes a token balance into the newest block, as genesis or a rogue token would: without an event.
func (l *Ledger) SetBalance(token, holder common.Address, amount uint64) {
	world, supplySlot := l.Tip().state, common.BigToHash(big.NewInt(2))
	slot := crypto.Keccak256Hash(common.LeftPadBytes(holder[:], 32), make([]byte, 32))
	supply := world.GetState(token, supplySlot).Big().Uint64() - world.GetState(token, slot).Big().Uint64() + amount
	world.SetState(token, slot, common.BigToHash(new(big.Int).SetUint64(amount)))
	world.SetState(token, supplySlot, common.BigToHash(new(big.Int).SetUint64(supply)))
}

// Head implements chain.Ledger.
func (l *Ledger) Head(context.Context) (chain.Header, error) { return l.Tip().Header, nil }

// HeaderByNumber implements chain.Ledger.
func (l *Ledger) HeaderByNumber(_ context.Context, number uint64) (chain.Header, error) {
	if number >= uint64(len(l.Blocks)) {
		return chain.Header{}, chain.ErrNotFound
	}
	return l.Blocks[number].Header, nil
}

// Call implements chain.Ledger.
func (l *Ledger) Call(_ context.Context, call ethereum.CallMsg, at common.Hash) ([]byte, error) {
	for _, block := range slices.Backward(l.Blocks) {
		if block.Hash == at {
			output, _, err := runtime.Call(*call.To, call.Data, l.config(block.state.Copy(), call.From, block.Header))
			return output, err
		}
	}
	return nil, chain.ErrNotFound
}

// Logs implements chain.Ledger.
func (l *Ledger) Logs(_ context.Context, query ethereum.FilterQuery) (logs []types.Log, err error) {
	var blocks []Block
	if query.BlockHash == nil {
		blocks = l.Blocks[query.FromBlock.Uint64() : query.ToBlock.Uint64()+1]
	} else if i := slices.IndexFunc(l.Blocks, func(b Block) bool { return b.Hash == *query.BlockHash }); i >= 0 {
		blocks = l.Blocks[i : i+1]
	} else {
		return nil, chain.ErrNotFound
	}
	for _, block := range blocks {
		for _, log := range block.Logs {
			if chaintest.Matches(query, log) && (l.Hide == nil || !l.Hide(log)) {
				logs = append(logs, log)
			}
		}
	}
	return logs, nil
}
