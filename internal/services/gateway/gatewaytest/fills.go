package gatewaytest

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

// Lots returns those of the deposits in Ashgrove's outbox, as a filler would give them.
func (l *Ledgers) Lots() (lots []bridge.LotFill) {
	places := map[common.Hash]int{}
	for _, entry := range l.Outbox(protocol.Deposits) {
		lot, isFast := entry.Lot()
		if !isFast {
			continue
		}
		if _, isKnown := places[lot.ID]; !isKnown {
			places[lot.ID], lots = len(lots), append(lots, bridge.LotFill{Sender: lot.Sender, Ref: entry.LotRef, Offer: entry.Offer, First: lot.First})
		}
		filled := &lots[places[lot.ID]]
		filled.Payments = append(filled.Payments, protocol.Payment{Recipient: entry.Recipient, Amount: entry.Amount})
	}
	return lots
}

// Fill has a user pay some lots, in a new block of Brindle. One that has been delivered is passed over.
func (l *Ledgers) Fill(filler common.Address, lots ...bridge.LotFill) {
	for _, lot := range lots {
		data := bridge.PackFill(protocol.DefaultLaneLimits.LaneOf(lot.Payments[0].Amount), []bridge.LotFill{lot})
		l.Submit(protocol.Brindle, evmtest.Tx{From: filler, To: l.Deployment.Brindle.Bridge, Data: data})
	}
	l.Step(protocol.Brindle)
}

// AwaitDeposits returns once Ashgrove's outbox has so many entries. It returns false if that takes a minute.
func (l *Ledgers) AwaitDeposits(count int) bool {
	for deadline := time.Now().Add(time.Minute); len(l.Outbox(protocol.Deposits)) < count; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Drop replaces a ledger's last blocks with empty ones, and loses their transactions.
func (l *Ledgers) Drop(side protocol.Side, depth int) {
	l.With(func(*audittest.World) { l.ledgers[side].Reorg(depth, false) })
}

// Tokens returns an account's balance.
func (l *Ledgers) Tokens(side protocol.Side, account common.Address) (held protocol.Amount) {
	l.With(func(w *audittest.World) {
		node := w.Source(side.Outbound())
		balance, _ := bridge.View(context.Background(), node, l.Deployment.End(side).Token, node.Tip().Hash, audittest.Dollar.PackBalanceOf(account), audittest.Dollar.UnpackBalanceOf)
		held = protocol.Amount(balance.Uint64())
	})
	return held
}
