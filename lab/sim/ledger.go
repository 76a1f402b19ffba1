package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const (
	gwei       = params.GWei
	usualFee   = gwei
	usersGas   = 10_000_000
	minBumpPct = 10
)

// ledger is the truth about one chain, as it concerns one route. Services see it only through a node.
type ledger struct {
	w *world
	*producer
	protocol.Side
	protocol.End
	terms
	evm evmtest.EVM

	// history is every chain that has been canonical, oldest first.
	history []branch
	blocks  map[common.Hash]*block
	// settled is the newest block that has ever been final in some lane, even if a shorter branch is canonical now.
	settled uint64
	// sizes are the checkpoint sizes that the inbox has had, on any branch.
	sizes []uint64
	// deepest is the most confirmations that the admin has ever wished for.
	deepest uint64
	// tagged is the finalized block, if the ledger is final by its tag.
	tagged     uint64
	tagStalled bool

	// isFlooded means that another route has sent this one more onward transfers than it may be able to mint or refund within P5.
	isFlooded bool
	// mistimed are the blocks since the last delivery in which a batch reverted because of the block's time.
	mistimed []*block
}

// producer makes a chain's blocks. On Ashgrove every route has a view of them, with its own books.
type producer struct {
	genesis *evmtest.Chain // in which every route deploys its contracts
	views   []*ledger
	pool    []*transaction

	// missed are the timestamps of blocks that are due and not yet made. From the tick stalledUntil on, pace are made at a time.
	missed             []uint64
	stalledUntil, pace int

	halted  bool
	baseFee int64
	minTip  int64 // what a service must offer to get into a block
}

type branch struct {
	tick   int
	blocks []*block
	tagged uint64
}

type block struct {
	ethrpc.Header
	serial   int // in order of making
	state    *state.StateDB
	receipts []receipt
	books    books
	// Many services ask the same of each block. Blocks that share a state also share timeless.
	answers, timeless map[string][]byte
	status            *bridge.Status
}

// transaction has a nonce only if a service signed it. People's transactions take whichever is next.
type transaction struct {
	hash        common.Hash
	from, to    common.Address
	data        []byte
	gas, value  uint64
	tip, feeCap int64
	signed      bool
	nonce       uint64
	route       int // whose oracle judges it
}

type receipt struct {
	tx *transaction
	evmtest.Receipt
}

func (l *ledger) chain() []*block { return l.history[len(l.history)-1].blocks }
func (l *ledger) head() *block    { return tip(l.chain()) }
func (l *ledger) other() *ledger  { return l.w.ledgers[1-l.Side] }

func tip(blocks []*block) *block { return blocks[len(blocks)-1] }

// call returns a person's transaction.
func (l *ledger) call(from, to common.Address, data []byte) *transaction {
	return &transaction{hash: l.w.freshHash(), from: from, to: to, data: data, gas: usersGas, tip: usualFee, route: l.w.route}
}

func (l *ledger) submit(tx *transaction) { l.pool = append(l.pool, tx) }

func (l *ledger) decode(signed *types.Transaction) *transaction {
	return &transaction{
		hash: signed.Hash(), from: must.Get(types.Sender(types.LatestSignerForChainID(l.evm.Rules.ChainID), signed)),
		to: *signed.To(), data: signed.Data(), gas: signed.Gas(), value: signed.Value().Uint64(), signed: true, nonce: signed.Nonce(),
		tip: saturate(signed.GasTipCap()), feeCap: saturate(signed.GasFeeCap()), route: l.w.route,
	}
}

// accept applies go-ethereum's rules for its pool.
func (l *ledger) accept(tx *transaction) error {
	if tx.nonce < l.head().state.GetNonce(tx.from) {
		return errors.New("nonce too low")
	}
	if err := l.refusal(tx); err != nil {
		return err
	}
	if !tx.isAffordable(l.head().state) {
		return errors.New("insufficient funds for gas * price + value")
	}
	if i := l.rivalOf(tx); i >= 0 {
		old := l.pool[i]
		if old.hash == tx.hash {
			return errors.New("already known")
		}
		if tx.tip < old.tip+old.tip/100*minBumpPct || tx.feeCap < old.feeCap+old.feeCap/100*minBumpPct {
			l.w.reached("replacement refused")
			return errors.New("replacement transaction underpriced")
		}
		l.w.reached("transaction replaced")
		l.pool = slices.Delete(l.pool, i, i+1)
	}
	if l.rivalOf(&transaction{from: tx.from, signed: true, nonce: tx.nonce - 1}) >= 0 {
		l.w.reached("batches pipelined")
	}
	l.submit(tx)
	return nil
}

func (tx *transaction) isAffordable(world *state.StateDB) bool {
	return world.GetBalance(tx.from).Cmp(cost(tx.gas, tx.feeCap)) >= 0
}

func cost(gas uint64, price int64) *uint256.Int {
	return new(uint256.Int).Mul(uint256.NewInt(gas), uint256.NewInt(uint64(max(price, 0))))
}

func saturate(wei *big.Int) int64 {
	const most = 1 << 62
	if wei.Cmp(big.NewInt(most)) > 0 {
		return most
	}
	return wei.Int64()
}

// rivalOf finds the pooled transaction with the same sender and nonce.
func (l *ledger) rivalOf(tx *transaction) int {
	return slices.IndexFunc(l.pool, func(t *transaction) bool {
		return t.signed && tx.signed && t.from == tx.from && t.nonce == tx.nonce
	})
}

func (l *ledger) clock() uint64 { return uint64(l.w.now.Add(l.clockError).Unix()) }

// mine adds a block with all that the pool has ready. After a stall, it first adds the blocks that were missed.
func (l *ledger) mine() {
	l.missed = append(l.missed, l.clock())
	if l.w.ticks < l.stalledUntil {
		return
	}
	for range min(max(l.pace, 1), len(l.missed)) {
		blocks := l.fill(l.chain(), l.missed[0], 1)
		if l.missed = l.missed[1:]; len(l.missed) > int(l.depths[2]) && len(tip(blocks).books.endings) > 0 {
			l.w.reached("delivery in a catch-up block")
		}
		l.publish(blocks, l.head().Number)
	}
}

// lowestFork is as deep as the promises let a reorg go: it spares every block that has been final.
func (l *ledger) lowestFork() (fork uint64) {
	for _, view := range l.views {
		fork = max(fork, view.settled)
	}
	return fork
}

// reorg replaces the blocks after fork with one for each timestamp. Each orphaned transaction is lost, or pooled again.
func (l *ledger) reorg(fork uint64, times []uint64, lose float64) {
	old := l.chain()
	orphans, blocks := old[fork+1:], slices.Clone(old[:fork+1])
	for _, orphan := range orphans {
		for _, r := range orphan.receipts {
			if !l.w.chance(lose) && l.rivalOf(r.tx) < 0 {
				l.submit(r.tx)
			}
		}
	}
	for _, timestamp := range times {
		blocks = l.fill(blocks, timestamp, 0.5)
	}
	if tip(blocks).books.consumed != tip(old).books.consumed {
		l.w.reached("delivery moved by a reorg")
	}
	if old[fork].books.depths != tip(old).books.depths {
		l.w.reached("reorg across a change of confirmations")
	}
	if l.tagDistance > 0 && uint64(len(orphans)) > l.deepest {
		l.w.reached("reorg beyond the confirmations, above the tag")
	}
	l.w.logf("%s: blocks %d to %d give way to %d others", l.Side, fork+1, tip(old).Number, len(times))
	l.publish(blocks, fork)
}

func (l *ledger) publish(blocks []*block, fork uint64) {
	for _, view := range l.views {
		own := blocks
		if view != l {
			if own = view.chain(); fork < view.head().Number {
				own = slices.Clone(own[:fork+1])
			}
			for _, b := range blocks[fork+1:] {
				own = append(own, view.blocks[b.Hash])
			}
		}
		view.history = append(view.history, branch{l.w.ticks, own, view.tagged})
		view.settled = max(view.settled, view.finalBlock(view.head().Number, 0).Number)
		view.w.oracle.published(view, fork)
	}
}

// moveTag may bring the tag up to tagDistance blocks below the last lane's confirmations. It does so without a new block.
func (l *ledger) moveTag() {
	if l.tagDistance == 0 || l.tagStalled || !l.w.chance(l.tagPace) {
		return
	}
	for l.tagged+l.deepest+l.tagDistance < l.head().Number {
		l.tagged++
		l.w.oracle.finalize(l, l.head().Number)
	}
	l.publish(l.chain(), l.head().Number)
}

// isRegrowing reports whether a reorg has left the tagged block short of its confirmations, which it needs too.
func (l *ledger) isRegrowing() bool { return l.tagged > 0 && l.tagged+l.deepest > l.head().Number+1 }

// fill builds a block from a share of the pool: highest tip first, and each account's nonces in order.
func (l *ledger) fill(on []*block, timestamp uint64, share float64) []*block {
	offered := slices.DeleteFunc(slices.Clone(l.pool), func(tx *transaction) bool {
		return (tx.signed && min(tx.tip, tx.feeCap-l.baseFee) < l.minTip) || (tx.signed && l.freeGas > 0 && tx.gas > l.freeGas) || !l.w.chance(share)
	})
	shuffle(l.w, offered)
	slices.SortStableFunc(offered, func(a, b *transaction) int { return int(min(max(b.tip-a.tip, -1), 1)) })

	b := l.build(tip(on), timestamp, offered)
	l.pool = slices.DeleteFunc(l.pool, func(tx *transaction) bool {
		if tx.signed {
			return tx.nonce < b.state.GetNonce(tx.from)
		}
		return slices.Contains(offered, tx)
	})
	return append(on, b)
}

func (l *ledger) build(parent *block, timestamp uint64, offered []*transaction) *block {
	b := &block{
		Header: ethrpc.Header{
			Number: parent.Number + 1, Hash: l.w.freshHash(), Parent: parent.Hash,
			Time: max(timestamp, parent.Time+uint64(1-min(l.blocksPerTick, 1))), BaseFee: big.NewInt(l.baseFee), MaxGas: l.blockGas,
		},
		serial: len(l.blocks), state: parent.state, answers: map[string][]byte{}, timeless: parent.timeless,
	}
	b.IsAmsterdam = l.evm.Rules.IsAmsterdam(common.Big1, b.Time)
	for waiting := slices.Clone(offered); ; {
		i := slices.IndexFunc(waiting, func(tx *transaction) bool {
			return !tx.signed || (tx.nonce == b.state.GetNonce(tx.from) && tx.isAffordable(b.state) && (b.MaxGas == 0 || b.Gas+tx.gas <= b.MaxGas))
		})
		if i < 0 {
			break
		}
		if len(b.receipts) == 0 {
			b.state, b.timeless = parent.state.Copy(), map[string][]byte{}
		}
		r := l.apply(b.Header, b.state, waiting[i])
		b.Gas = min(b.Gas+r.GasUsed, b.MaxGas)
		if b.receipts = append(b.receipts, r); r.tx.signed { // The EVM has charged the base fee.
			b.state.SubBalance(r.tx.from, cost(r.GasUsed, min(r.tx.tip, r.tx.feeCap-l.baseFee)), 0)
			b.state.Finalise(l.evm.Rules.Rules(common.Big1, true, b.Time))
		}
		waiting = slices.Delete(waiting, i, i+1)
	}
	for _, view := range l.views {
		own := new(*b)
		own.books = view.w.oracle.enter(view, view.blocks[parent.Hash].books, own)
		view.blocks[b.Hash] = own
	}
	return l.blocks[b.Hash]
}

func (l *ledger) apply(header ethrpc.Header, world *state.StateDB, tx *transaction) receipt {
	var dataGas uint64
	if tx.signed { // If the price has risen since the mempool took it, the call still gets enough gas to start.
		dataGas = min(l.gasPerByte*uint64(len(tx.data)), tx.gas-min(21_000+40*uint64(len(tx.data)), tx.gas))
	}
	result := must.Get(l.evm.Apply(header, world, evmtest.Tx{From: tx.from, To: tx.to, Data: tx.data, Gas: tx.gas - dataGas, Value: tx.value, Hash: tx.hash}))
	result.GasUsed += dataGas
	return receipt{tx, result}
}

// timelessCalls do not depend on the block's time.
var timelessCalls = [][]byte{dollar.PackBalanceOf(castOf(0).deployment.Ashgrove.Custodian), escrow.PackTotalOwed(), escrow.PackPayoutRules(), dollar.PackTotalSupply()}

// view runs a call that has no sender.
func (l *ledger) view(b *block, to common.Address, input []byte) ([]byte, error) {
	known, key := b.answers, string(to[:])+string(input)
	if slices.ContainsFunc(timelessCalls, func(call []byte) bool { return bytes.Equal(call, input) }) {
		known = b.timeless
	}
	if output, found := known[key]; found {
		return output, nil
	}
	output, err := l.answer(b, to, input)
	if err == nil {
		known[key] = output
	}
	return output, err
}

// answer cuts the Reader's status out of its status and books. Nearly every block is asked for both, and each took a fifth of a run.
func (l *ledger) answer(b *block, to common.Address, input []byte) ([]byte, error) {
	if to == l.Reader && bytes.Equal(input, bridge.Reader.PackStatus(l.Inbox)) {
		if both, err := l.view(b, to, bridge.Reader.PackStatusAndBooks(l.Inbox)); err == nil && len(both) > 0 {
			status := both[new(big.Int).SetBytes(both[:common.HashLength]).Uint64():] // The books have a fixed size, and come before it.
			return slices.Concat(common.Hash{31: common.HashLength}.Bytes(), status), nil
		}
	}
	return l.evm.Call(b.Header, b.state, ethereum.CallMsg{To: &to, Data: input})
}

// read calls a contract at the head, given a binding's Pack and Unpack pair.
func read[T any](l *ledger, contract common.Address, input []byte, unpack func([]byte) (T, error)) T {
	return must.Get(unpack(must.Get(l.view(l.head(), contract, input))))
}

func (l *ledger) status() *bridge.Status { return l.statusAt(l.head()) }

func (l *ledger) statusAt(b *block) *bridge.Status {
	if b.status == nil {
		b.status = &bridge.Status{IReaderStatus: must.Get(bridge.Reader.UnpackStatus(must.Get(l.view(b, l.Reader, bridge.Reader.PackStatus(l.Inbox)))))}
	}
	return b.status
}

// finalBlock is the newest block that has a lane's confirmations at a height, or else the one that has the tag now.
func (l *ledger) finalBlock(height uint64, lane int) *block {
	if l.tagDistance > 0 {
		return l.chain()[l.tagged]
	}
	number := height
	for l.chain()[number].books.finalAt[lane] > height {
		number--
	}
	return l.chain()[number]
}

func (w *world) freshHash() common.Hash {
	w.hashes++
	return crypto.Keccak256Hash(fmt.Append(nil, w.hashes))
}
