package chain

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/misc/eip1559"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/txpool"
	"github.com/ethereum/go-ethereum/core/txpool/txorder"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/types/bal"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/lab/ledger/entry"
)

// maxBodySize leaves room for the header under the protocol's limit on a block.
const maxBodySize = params.MaxBlockSize - 1<<20

// A block's extra data is its salt, and one more byte if a transaction in it ran out of work.
const saltSize = 8

// The deadline ends a block only once it has used this much gas, or as much work as any one transaction may. So what
// fits one block on Ethereum does here, however busy the leader's machine is.
const untimedGas, untimedWork = 60_000_000, minWork

var errBlockFull = errors.New("the block is full")

// Draft is a block under construction. Unlike go-ethereum's miner it keeps the resulting state, so that
// the leader can store its own block without executing it again. Every draft must be sealed: until then no other
// block is executed, since that could take away the state that the draft reads.
type Draft struct {
	chain    *Chain
	parent   *types.Header
	header   *types.Header
	world    *state.StateDB
	meter    *meter
	evm      *vm.EVM
	gas      *core.GasPool
	accesses *bal.ConstructionBlockAccessList // stays empty before Amsterdam
	size     uint64
	txs      []*types.Transaction
	receipts []*types.Receipt
	block    *types.Block // once sealed
}

// Draft starts a block on any stored parent. Salt tells it from a block with the same contents.
func (c *Chain) Draft(parent *types.Header, timestamp, salt uint64) (*Draft, error) {
	rules := c.blocks.Config()
	header := &types.Header{
		ParentHash:       parent.Hash(),
		Number:           new(big.Int).Add(parent.Number, common.Big1),
		Time:             timestamp,
		GasLimit:         parent.GasLimit,
		BaseFee:          eip1559.CalcBaseFee(rules, parent),
		Extra:            binary.BigEndian.AppendUint64(nil, salt),
		Difficulty:       new(big.Int),
		BlobGasUsed:      new(uint64),
		ExcessBlobGas:    new(uint64),
		ParentBeaconRoot: new(common.Hash),
	}
	if c.isAmsterdam(header) {
		header.SlotNumber = new(timestamp) // A slot is a second long, since a block may have any timestamp.
	}
	c.executing.Lock()
	world, err := c.states.Build(parent.Root)
	if err != nil {
		c.executing.Unlock()
		return nil, fmt.Errorf("open the state of block %d: %w", parent.Number, err)
	}
	world.StartPrefetcher("draft", nil)
	for _, counterfeit := range c.counterfeitsIn(header.Number.Uint64()) {
		forge(world, counterfeit)
		world.Finalise(rules.Rules(header.Number, true, header.Time))
	}
	meter := &meter{StateDB: world, left: math.MaxUint64}
	evm := vm.NewEVM(core.NewEVMBlockContext(header, c.blocks, &header.Coinbase), meter, rules, vm.Config{})
	meter.watch(evm)
	evm.SetJumpDestCache(c.blocks.JumpDestCache())
	accesses := bal.NewConstructionBlockAccessList()
	accesses.Merge(core.PreExecution(context.Background(), header.ParentBeaconRoot, parent, rules, evm, header.Number, header.Time))
	return &Draft{chain: c, parent: parent, header: header, world: world, meter: meter, evm: evm, gas: core.NewGasPool(header.GasLimit), accesses: accesses}, nil
}

// add executes a transaction, or leaves the draft as it was and says why it cannot go in.
func (d *Draft) add(tx *types.Transaction) error {
	if d.size+tx.Size() > maxBodySize {
		return errBlockFull
	}
	message, err := core.TransactionToMessage(tx, d.chain.signer, d.header.BaseFee)
	if err != nil {
		return err
	}
	d.world.SetTxContext(tx.Hash(), len(d.txs), uint32(len(d.txs)+1))
	receipt, err := d.apply(tx, message)
	if errors.Is(err, errTooMuchWork) {
		receipt, err = d.fail(tx, *message)
	}
	if err != nil {
		return err
	}
	d.txs, d.receipts, d.size = append(d.txs, tx), append(d.receipts, receipt), d.size+tx.Size()
	return nil
}

func (d *Draft) apply(tx *types.Transaction, message *core.Message) (receipt *types.Receipt, err error) {
	world, gas := d.world.Snapshot(), d.gas.Snapshot()
	if tx.Gas() > maxUnwatchedGas {
		d.evm.Config.Tracer = &tracing.Hooks{OnOpcodeV2: d.meter.onInstruction}
		defer func() { d.evm.Config.Tracer = nil }()
	}
	var accesses *bal.ConstructionBlockAccessList
	err = d.meter.run(max(tx.Gas(), minWork), func() (err error) {
		receipt, accesses, err = core.ApplyTransactionWithEVM(context.Background(), message, d.gas, d.world,
			d.header.Number, common.Hash{}, d.header.Time, tx, d.evm)
		return err
	})
	if err != nil {
		d.world.RevertToSnapshot(world)
		d.gas.Set(gas)
		return nil, err
	}
	d.accesses.Merge(accesses)
	return receipt, nil
}

// fail executes a transaction as one that runs out of gas at once: it uses its nonce, and pays for all its gas.
func (d *Draft) fail(tx *types.Transaction, message core.Message) (*types.Receipt, error) {
	message.To = new(common.Address)
	d.evm.SetPrecompiles(vm.PrecompiledContracts{*message.To: unaffordable{}})
	defer d.meter.watch(d.evm)
	d.header.Extra = append(d.header.Extra[:saltSize], 1)
	return d.apply(tx, &message)
}

// Fill adds what it can of txs, in that order, until the deadline, if there is one. Time spent on those that cannot go
// in does not count: they pay nothing whatever tip they offer, and could keep all others out of every block.
func (d *Draft) Fill(txs []*types.Transaction, deadline time.Time) {
	left, behindGap := max(time.Until(deadline), 1), map[common.Address]bool{}
	for _, tx := range txs {
		if !deadline.IsZero() && left <= 0 && (d.gas.Used() >= untimedGas || d.meter.spent >= untimedWork) {
			return
		}
		start := time.Now()
		sender, _ := types.Sender(d.chain.signer, tx) // add fails if this does
		if behindGap[sender] {
			continue
		}
		if err := d.add(tx); err != nil { // it stays in the pool, or goes back there, for a later block
			behindGap[sender] = errors.Is(err, core.ErrNonceTooHigh)
			continue
		}
		left -= time.Since(start)
	}
}

// ByTip orders pooled transactions: each sender's by nonce, the highest tip first and then the oldest.
func (d *Draft) ByTip(pooled map[common.Address][]*types.Transaction) (ordered []*types.Transaction) {
	queue := txorder.NewTransactionsByPriceAndNonce(d.chain.signer, lazily(pooled), d.header.BaseFee)
	for ; !queue.Empty(); queue.Shift() {
		next, _ := queue.Peek()
		ordered = append(ordered, next.Tx)
	}
	return ordered
}

func lazily(pooled map[common.Address][]*types.Transaction) map[common.Address][]*txpool.LazyTransaction {
	lazy := make(map[common.Address][]*txpool.LazyTransaction, len(pooled))
	for sender, txs := range pooled {
		for _, tx := range txs {
			lazy[sender] = append(lazy[sender], &txpool.LazyTransaction{
				Tx: tx, Time: tx.Time(),
				GasFeeCap: uint256.MustFromBig(tx.GasFeeCap()), GasTipCap: uint256.MustFromBig(tx.GasTipCap()),
			})
		}
	}
	return lazy
}

// Seal finishes the block. Nothing is written until Store.
func (d *Draft) Seal() (*types.Block, error) {
	defer d.chain.executing.Unlock()
	defer d.evm.Release()
	defer d.world.StopPrefetcher()
	var logs []*types.Log
	for _, receipt := range d.receipts {
		logs = append(logs, receipt.Logs...)
	}
	blocks := d.chain.blocks
	body := &types.Body{Transactions: d.txs, Withdrawals: types.Withdrawals{}}
	requests, accesses, err := core.PostExecution(context.Background(), blocks.Config(), d.header.Number, d.header.Time,
		logs, body.Withdrawals, d.evm, uint32(len(d.txs)+1))
	if err != nil {
		return nil, err
	}
	d.accesses.Merge(accesses)
	requestsHash := types.CalcRequestsHash(requests)
	d.header.RequestsHash, d.header.GasUsed = &requestsHash, d.gas.Used()
	blocks.Engine().Finalize(blocks, d.header, d.world, body)
	// Only the hash of the access list is kept, because every node executes the block in order and so makes the list anew.
	d.block = core.AssembleBlock(blocks, d.header, d.world, body, d.receipts, d.accesses).WithAccessListUnsafe(nil)
	if err := d.world.Error(); err != nil {
		return nil, fmt.Errorf("read state for block %d: %w", d.header.Number, err)
	}
	return d.block, nil
}

// Gas is what the block has used so far.
func (d *Draft) Gas() entry.Gas {
	if !d.chain.isAmsterdam(d.header) {
		return entry.Gas{Execution: d.gas.Used()}
	}
	return entry.Gas{Execution: d.gas.CumulativeExecution(), State: d.gas.CumulativeState()}
}

// Store writes the sealed block and its state, as Import would have.
func (d *Draft) Store() error {
	c := d.chain
	c.executing.Lock()
	defer c.executing.Unlock()
	if err := c.states.Restore(d.parent.Root); err != nil { // Another leader's blocks may have come since the seal.
		return err
	}
	return c.store(d.block, d.receipts, d.world)
}
