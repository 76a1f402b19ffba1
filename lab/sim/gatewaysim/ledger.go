package gatewaysim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))

// ledger is one route's end on a network.
type ledger struct {
	*network
	route *route
	protocol.Side
	contract bridge.Bridge
}

// network is the truth about one chain. Processes see it only through a node.
type network struct {
	w     *world
	chain *evmtest.Chain
	ends  []*ledger
	// parcels are those of the canonical blocks and of orphans, until a final block shows that they have gone on.
	parcels []parcel

	// history is every branch that has been canonical, oldest first.
	history []branch
	blocks  map[common.Hash]*block
	pool    []*transaction
	signed  map[common.Hash]*transaction

	isHalted bool
	// These last for as long as its route is broken. While it is gone, no node answers.
	isStopped, isGone bool
	// While it is crowded, the gateway's transactions stay in the pool.
	isCrowded bool
}

type branch struct {
	at     time.Time
	blocks []*block
}

type block struct {
	evmtest.Block
	// since is the index in the history of the first branch that had it.
	since    int
	receipts []receipt
	outbox   [mostRoutes][protocol.Lanes][]bridge.Queued
	// received is all that the ledger's token has ever moved to each account.
	received map[common.Address]protocol.Amount
	answers  map[string]answer
	status   [mostRoutes]*bridge.Status
}

// transaction is signed if the gateway sent it. Any other takes its sender's next nonce.
type transaction struct {
	evmtest.Tx
	signed *types.Transaction
}

type receipt struct {
	*transaction
	evmtest.Receipt
}

func (l *ledger) String() string { return l.route.Name + "/" + l.Side.String() }

func (l *ledger) canonical() []*block { return l.history[len(l.history)-1].blocks }
func (l *ledger) head() *block        { return tip(l.canonical()) }
func (l *ledger) other() *ledger      { return l.route.ledgers[l.Other()] }

func tip(blocks []*block) *block { return blocks[len(blocks)-1] }

// final is the newest block that has a lane's confirmations.
func (l *ledger) final(lane int) *block {
	return l.canonical()[len(l.canonical())-int(l.w.depths[lane])]
}

func (l *ledger) status() bridge.Status {
	known := &l.head().status[l.route.index]
	if *known == nil {
		*known = new(must.Get(l.contract.Status(context.Background(), l.head().Hash)))
	}
	return **known
}

func (l *ledger) produce(every time.Duration) {
	for {
		if time.Sleep(every); !l.isHalted && !l.isStopped && l.head().Time < uint64(time.Now().Unix()) {
			offered := l.forwarding()
			for _, end := range l.ends {
				offered = append(offered, end.delivery()...)
			}
			l.publish(l.extend(l.canonical(), uint64(time.Now().Unix()), append(offered, l.take(1)...)))
		}
	}
}

// delivery stands for the signers and the coordinator. It delivers all that is final on the other ledger.
func (l *ledger) delivery() []*transaction {
	if l.route.haveSignersStopped || l.w.chance(0.2) {
		return nil
	}
	status, entries := l.waiting()
	if len(entries) == 0 || status.Paused {
		return nil
	}
	data := evmtest.Deliver(l.route.bridge.Deployment.Leg(l.Inbound()), status.Epoch, status.Consumed(), audittest.Signers, entries...)
	return []*transaction{l.call(audittest.Admin, l.contract.End.Bridge, data)}
}

// waiting returns the other ledger's final entries that this one has not consumed.
func (l *ledger) waiting() (status bridge.Status, entries []protocol.Entry) {
	status = l.status()
	for lane, consumed := range status.Consumed() {
		outbox := l.other().final(lane).outbox[l.route.index][lane]
		for _, queued := range outbox[min(consumed.Count, uint64(len(outbox))):] {
			entries = append(entries, queued.Entry)
		}
	}
	return status, entries[:min(len(entries), 300)]
}

func (l *ledger) call(from, to common.Address, data []byte) *transaction {
	return &transaction{Tx: evmtest.Tx{From: from, To: to, Data: data, Hash: l.w.freshHash()}}
}

// submit sends a call that is not the gateway's.
func (l *ledger) submit(from, to common.Address, data []byte) {
	l.pool = append(l.pool, l.call(from, to, data))
}

// accept applies go-ethereum's rules for its pool.
func (l *ledger) accept(signed *types.Transaction) error {
	tx := l.signed[signed.Hash()]
	if tx == nil {
		from := must.Get(types.Sender(types.LatestSigner(l.chain.Rules), signed))
		tx = &transaction{evmtest.Tx{From: from, To: *signed.To(), Data: signed.Data(), Value: signed.Value().Uint64(), Gas: signed.Gas(), Hash: signed.Hash()}, signed}
		l.signed[tx.Hash] = tx
	}
	if signed.Nonce() < l.head().State.GetNonce(tx.From) {
		return refusal("nonce too low")
	}
	if i := l.pooled(tx.From, signed.Nonce()); i >= 0 {
		if old := l.pool[i].signed; old.Hash() == tx.Hash {
			return refusal("already known")
		} else if signed.GasTipCapCmp(old) <= 0 || signed.GasFeeCapCmp(old) <= 0 {
			return refusal("replacement transaction underpriced")
		}
		l.w.reached("transaction replaced")
		l.pool = slices.Delete(l.pool, i, i+1)
	}
	l.pool = append(l.pool, tx)
	return nil
}

func (l *ledger) pooled(from common.Address, nonce uint64) int {
	return slices.IndexFunc(l.pool, func(tx *transaction) bool { return tx.signed != nil && tx.From == from && tx.signed.Nonce() == nonce })
}

// take returns a share of the pool, in any order.
func (l *ledger) take(share float64) []*transaction {
	offered := slices.DeleteFunc(slices.Clone(l.pool), func(tx *transaction) bool { return tx.signed != nil && l.isCrowded || !l.w.chance(share) })
	l.w.random.Shuffle(len(offered), func(i, j int) { offered[i], offered[j] = offered[j], offered[i] })
	return offered
}

// extend adds a block with those of some transactions whose nonces are due, and takes them from the pool.
func (l *ledger) extend(on []*block, timestamp uint64, offered []*transaction) []*block {
	parent := tip(on)
	b := evmtest.Block{State: parent.State, Header: ethrpc.Header{
		Number: parent.Number + 1, Hash: l.w.freshHash(), Parent: parent.Hash, Time: timestamp, BaseFee: parent.BaseFee,
	}}
	var receipts []receipt
	isDue := func(tx *transaction) bool { return tx.signed == nil || tx.signed.Nonce() == b.State.GetNonce(tx.From) }
	for i := slices.IndexFunc(offered, isDue); i >= 0; i = slices.IndexFunc(offered, isDue) {
		if len(receipts) == 0 {
			b.State = b.State.Copy()
		}
		tx := offered[i]
		r := must.Get(l.chain.Apply(b.Header, b.State, tx.Tx))
		for _, log := range r.Logs {
			log.Index, log.TxIndex = uint(len(b.Logs)), uint(len(receipts))
			b.Logs = append(b.Logs, log)
		}
		receipts, offered = append(receipts, receipt{tx, r}), slices.Delete(offered, i, i+1)
		l.pool = slices.DeleteFunc(l.pool, func(other *transaction) bool {
			return other == tx || other.signed != nil && other.signed.Nonce() < b.State.GetNonce(other.From)
		})
		l.w.record(l.route.index, l.Side, b.Number, tx.Hash, r.Err == nil)
		l.w.logf("%s block %d: %.4x from %.2x calls %.4x with %d bytes: %v", l, b.Number, tx.Hash[:], tx.From[:], tx.Data, len(tx.Data), bridge.Explain(r.Err))
	}
	added := l.enter(parent, b)
	added.receipts = receipts
	return append(slices.Clip(on), added)
}

// enter reads a block's logs into the books of its parent.
func (l *ledger) enter(parent *block, made evmtest.Block) *block {
	b := &block{Block: made, since: len(l.history), outbox: parent.outbox, received: parent.received, answers: map[string]answer{}}
	if len(b.Logs) > 0 {
		b.received = maps.Clone(b.received)
	}
	for _, end := range l.ends {
		queueing := slices.DeleteFunc(slices.Clone(b.Logs), func(log types.Log) bool {
			return log.Address != end.contract.End.Bridge || !slices.Contains(bridge.QueueTopics, log.Topics[0])
		})
		outbox := &b.outbox[end.route.index]
		for _, run := range must.Get(end.contract.ParseRuns(queueing)) {
			outbox[run.Lane] = append(slices.Clip(outbox[run.Lane]), run.Queued()...)
		}
	}
	l.noteParcels(b)
	for _, log := range b.Logs {
		if log.Address == l.contract.End.Token && log.Topics[0] == transferTopic {
			b.received[common.BytesToAddress(log.Topics[2][:])] += protocol.Amount(common.BytesToHash(log.Data).Big().Uint64())
		}
	}
	l.blocks[b.Hash] = b
	return b
}

// adopt publishes the blocks that the bridge's own helpers have made.
func (l *ledger) adopt() {
	var blocks []*block
	parent := &block{received: map[common.Address]protocol.Amount{}}
	for _, made := range l.chain.Blocks {
		b := l.blocks[made.Hash]
		if b == nil {
			b = l.enter(parent, made)
		}
		blocks, parent = append(blocks, b), b
	}
	l.history = append(l.history, branch{time.Now(), blocks})
}

func (l *ledger) publish(blocks []*block) {
	kept := min(len(l.chain.Blocks), len(blocks))
	for l.chain.Blocks[kept-1].Hash != blocks[kept-1].Hash {
		kept--
	}
	l.chain.Blocks = l.chain.Blocks[:kept]
	for _, b := range blocks[kept:] {
		l.chain.Blocks = append(l.chain.Blocks, b.Block)
	}
	l.history = append(l.history, branch{time.Now(), blocks})
	for _, end := range l.ends {
		end.route.judgeLedgers()
	}
}

// reorg replaces the last blocks with as many others. Each orphaned transaction is lost, or goes back to the pool.
func (l *ledger) reorg(depth int, lose float64) {
	fork := len(l.canonical()) - depth
	blocks, orphans := l.canonical()[:fork], l.canonical()[fork:]
	l.w.logf("%s: blocks %d to %d give way", l, fork, l.head().Number)
	for _, orphan := range orphans {
		for _, r := range orphan.receipts {
			if r.signed != nil {
				l.w.reached("gateway's transaction orphaned")
			}
			if !l.w.chance(lose) && (r.signed == nil || l.pooled(r.From, r.signed.Nonce()) < 0) {
				l.pool = append(l.pool, r.transaction)
			}
		}
	}
	for _, orphan := range orphans {
		blocks = l.extend(blocks, orphan.Time, l.take(0.4))
	}
	l.publish(blocks)
}

func (w *world) freshHash() common.Hash {
	return crypto.Keccak256Hash(fmt.Append(nil, w.random.Uint64()))
}

// refusal is a JSON-RPC error.
type refusal string

func (r refusal) Error() string { return string(r) }
func (refusal) ErrorCode() int  { return -32000 }

var errUnreachable = errors.New("connection refused")
