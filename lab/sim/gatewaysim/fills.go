package gatewaysim

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// filledFeeBps is the only fee that the filler takes, so it leaves the rest of the traffic alone.
const filledFeeBps = 7

var (
	filler = customers[0].Address()
	// stash has the treasury's dollars while a reorg has taken its top-up away.
	stash = common.Address{0x5a}
)

// dropFills has fast payments filled, and then dropped by shallow reorgs, while something keeps them from being sent again.
func (r *route) dropFills() {
	go r.fillLots()
	for range r.between(2, 4) {
		r.sleep(1, 10)
		r.wisher = pick(r.world, r.accounts...)
		var group []*key
		if r.chance(0.3) {
			group = append(group, r.newFastOrder())
		} else {
			for range r.between(1, 4) {
				p := r.newFastPurpose()
				group = append(group, r.newKey(p, payments.Request{Direction: protocol.Deposits, Speed: payments.Fast, FillFeeBps: filledFeeBps, Recipient: p.to, Amount: p.amount}))
			}
		}
		go r.pursue(group...)
		r.drop(group[0])
	}
}

// newFastPurpose has a recipient of its own, since a filler's fee changes the decimals.
func (r *route) newFastPurpose() *purpose {
	p := &purpose{route: r, ledger: r.ledgers[protocol.Brindle], to: r.nextRecipient(), digit: 1, isFast: true}
	p.amount = protocol.Amount(r.between(50, 90)) * protocol.Unit
	r.purposes = append(r.purposes, p)
	return p
}

func (r *route) newFastOrder() *key {
	p := r.newFastPurpose()
	p.isOnce = true
	order := client.Deposit(p.to, p.amount, fmt.Sprint("fast order ", len(r.keys)))
	order.Fast, order.FillFeeBps, order.Lifetime = true, filledFeeBps, protocol.MaxLifetime
	return r.newOrder(customers[1], p, order, true)
}

// fillLots pays each lot once, some seconds after it is in a block, whatever has become of that block by then.
func (r *route) fillLots() {
	home, isTaken := r.ledgers[protocol.Ashgrove], map[common.Hash]bool{}
	for ; ; time.Sleep(200 * time.Millisecond) {
		final := uint64(len(home.final(0).outbox[r.index][0]))
		var fresh []*bridge.LotFill
		var last common.Hash
		for _, entry := range home.head().outbox[r.index][0][final:] {
			lot, isFast := entry.Lot()
			if !isFast || entry.Offer.FeeBps != filledFeeBps || isTaken[lot.ID] && lot.ID != last {
				continue
			}
			if lot.ID != last {
				fresh = append(fresh, &bridge.LotFill{Sender: lot.Sender, Ref: entry.LotRef, Offer: entry.Offer, First: final + 1})
			}
			isTaken[lot.ID], last = true, lot.ID
			fresh[len(fresh)-1].Payments = append(fresh[len(fresh)-1].Payments, protocol.Payment{Recipient: entry.Recipient, Amount: entry.Amount})
		}
		for _, lot := range fresh {
			time.AfterFunc(r.seconds(0, pick(r.world, 0.5, 12)), func() {
				r.logf("a filler pays a lot of %d", len(lot.Payments))
				r.ledgers[protocol.Brindle].submit(filler, r.Brindle.Bridge, bridge.PackFill(0, []bridge.LotFill{*lot}))
			})
		}
	}
}

// drop waits for a payment's deposit, and has a reorg lose it.
func (r *route) drop(k *key) {
	home, depth := r.ledgers[protocol.Ashgrove], 0
	isItsDeposit := func(entry bridge.Queued) bool { return entry.Recipient == k.purpose.to }
	findDepth := func() bool {
		outbox := home.head().outbox[r.index][0]
		if i := slices.IndexFunc(outbox, isItsDeposit); i >= 0 {
			depth = int(home.head().Number-outbox[i].Block) + 1
			return true
		}
		return false
	}
	if !await(time.Minute, findDepth) {
		return
	}
	if r.sleep(0.3, 2); !findDepth() || depth >= int(r.depths[0]) {
		return
	}
	r.reached("filled deposit dropped")
	if p := r.victim(); p != nil && r.chance(0.5) { // It may miss the fill.
		r.restart(p)
	}
	home.reorg(depth, 1)
	if order := k.request.Order; order != nil {
		heal := set(&home.isCrowded, true)
		time.Sleep(time.Until(time.Unix(int64(order.ValidBefore), 0)))
		heal()
	} else if r.chance(0.8) {
		r.starve()
	} else {
		r.pauseOn(home)
	}
}

// starve leaves the treasury enough for one fast payment, for a while.
func (r *route) starve() {
	home, treasury := r.ledgers[protocol.Ashgrove], r.treasuryKey.Address()
	token, held := home.contract.End.Token, home.balanceOf(home.head(), treasury)
	// The Vault has the treasury's allowance, so this uses none of the treasury's nonces.
	home.submit(home.contract.End.Bridge, token, audittest.Dollar.PackTransferFrom(treasury, stash, wide(held-min(held, 95*protocol.Unit))))
	isMove := func(tx *transaction) bool { return tx.From == stash || tx.From == home.contract.End.Bridge }
	r.sleep(10, 50)
	for calm := home.head().Number; home.final(0).Number <= calm; time.Sleep(time.Second) { // A reorg can undo either transfer.
		if taken := home.balanceOf(home.head(), stash); slices.ContainsFunc(home.pool, isMove) {
			calm = home.head().Number + 1
		} else if taken > 0 {
			home.submit(stash, token, audittest.Dollar.PackTransfer(treasury, wide(taken)))
			calm = home.head().Number + 1
		}
	}
}

// isUnrepaid reports that the treasury has kept what a filler paid.
func (k *key) isUnrepaid() bool {
	return k.last.Reason.Code == "filler_not_repaid" && k.last.Transfer == transfer.ID{}
}
