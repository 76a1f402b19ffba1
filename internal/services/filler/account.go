package filler

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/protocol"
)

const (
	// window is how far beyond its nonce at a settled block a filler signs fills. A new process first uses up that many nonces.
	//
	// SECURITY: whatever an earlier process signed has then run or never will, whichever mempool holds it. So no release may lower it.
	window = 16
	// A transaction is planned anew once it has waited both of these.
	patienceBlocks, patienceSeconds = 2, 3
	unknown                         = math.MaxUint64
)

// account owns the key's nonces on one destination.
type account struct {
	ledger ethrpc.Client
	sender *txmgr.Sender

	// These nonces ascend: at the settled block, at the head, and after the transactions that are expected to run.
	settled, included, next uint64
	// fence follows every nonce that an earlier process may have signed a fill for. It is unknown until a block is newer than this process.
	fence uint64
	// began is when this process first asked for a head, in Unix seconds.
	began uint64
	// end follows every nonce that must be used, if only by a call that does nothing.
	end   uint64
	since ethrpc.Header // the head from which the oldest pending transaction has waited

	sent   map[uint64][]*lot     // by the last transaction of each nonce that is not settled
	signed map[common.Hash]stake // the lots of all transactions with such a nonce, replaced ones too
}

// stake is a lot that a signed transaction may pay, until its nonce is settled.
type stake struct {
	sender common.Address
	cost   protocol.Amount
	nonce  uint64
}

func newAccount(ledger ethrpc.Client, sender *txmgr.Sender) *account {
	return &account{ledger: ledger, sender: sender, fence: unknown, sent: map[uint64][]*lot{}, signed: map[common.Hash]stake{}}
}

// observe takes the nonce at a new head, and reports whether a reorg has undone some transactions.
func (a *account) observe(head ethrpc.Header, included uint64) (isUndone bool) {
	// SECURITY: an older head may be that of a node which lags, and lack nonces that the earlier process had seen settle.
	if a.fence == unknown && head.Time > a.began {
		a.fence, a.end = included+window, included+window
	}
	for nonce := a.included; nonce < min(included, a.next); nonce++ {
		for _, l := range a.sent[nonce] {
			l.tries++
		}
	}
	if included > a.included {
		a.sender.DecayFee()
	}
	if included != a.included || a.next <= included {
		a.since = head
	}
	isUndone, a.included, a.next = included < a.included, included, max(a.next, included)

	if a.next > included && head.Number >= a.since.Number+patienceBlocks && head.Time >= a.since.Time+patienceSeconds {
		if !a.sender.StopOverbidding(included) && !a.sender.IsPricedOut(included) {
			a.sender.BumpFee()
		}
		a.next, a.since = included, head
	}
	return isUndone
}

// settle takes the nonce at a settled block, once the book has every fill up to that block.
func (a *account) settle(nonce uint64) {
	a.settled = nonce
	maps.DeleteFunc(a.sent, func(used uint64, _ []*lot) bool { return used < nonce })
	maps.DeleteFunc(a.signed, func(_ common.Hash, s stake) bool { return s.nonce < nonce })
}

// isIdle reports that every transaction is settled.
func (a *account) isIdle() bool { return a.fence != unknown && a.settled >= a.end }

// askForBlock sends one empty call while the fence is unknown, since some ledgers make no empty blocks.
func (a *account) askForBlock() {
	if a.fence == unknown {
		a.end = a.included + 1
	}
}

// room is how many fills it may send now.
func (a *account) room() int { return int(a.settled + window - min(a.next, a.settled+window)) }

// pending returns the lots that are expected in the next blocks, and what they cost.
func (a *account) pending() (lots map[common.Hash]bool, cost protocol.Amount) {
	lots = map[common.Hash]bool{}
	for nonce := a.included; nonce < a.next; nonce++ {
		for _, l := range a.sent[nonce] {
			lots[l.ID], cost = true, cost+a.signed[l.ID].cost
		}
	}
	return lots, cost
}

// gasPrice is the most that a unit of gas would cost in the next transaction, if that has so much.
func (a *account) gasPrice(gas uint64) *big.Int { return a.sender.Price(a.next, gas) }

// send submits a call with the next nonce, which pays those lots.
func (a *account) send(ctx context.Context, to common.Address, data []byte, gas uint64, lots []*lot) error {
	// SECURITY: a transaction can run although sending it failed, so its lots count from here on.
	for _, l := range lots {
		cost, _ := l.price()
		earlier := a.signed[l.ID]
		a.signed[l.ID] = stake{l.Sender, max(cost, earlier.cost), max(a.next, earlier.nonce)}
	}
	a.end = max(a.end, a.next+1)
	if _, err := a.sender.Replace(ctx, a.next, to, data, gas); err != nil {
		return err
	}
	a.sent[a.next] = lots
	a.next++
	return nil
}

// useUp sends a call that does nothing for each nonce that must be used and has no transaction on its way.
func (a *account) useUp(ctx context.Context, head ethrpc.Header) error {
	if a.next >= a.end {
		return nil
	}
	to := txmgr.EmptyCall().To
	gas, err := a.ledger.EstimateGas(ctx, ethereum.CallMsg{From: a.sender.Address(), To: to}, head.Hash)
	for err == nil && a.next < a.end {
		err = a.send(ctx, *to, nil, withMargin(gas), nil)
	}
	if err != nil {
		return fmt.Errorf("use up nonce %d: %w", a.next, err)
	}
	return nil
}

func withMargin(gas uint64) uint64 { return gas + gas/8 }
