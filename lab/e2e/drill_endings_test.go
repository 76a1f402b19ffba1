package e2e

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// credit is tokens that the bridge gave someone.
type credit struct {
	ledger protocol.Side
	to     common.Address
	amount uint64
}

// tokenHistory is what the tokens' own events say. It uses the bridge's logs only to split a combined payout.
type tokenHistory struct {
	taken   map[common.Hash]bool // the transactions in which the bridge took a user's tokens
	credits map[credit][]uint64  // the blocks of each
}

func (d *drill) readTokenHistory() tokenHistory {
	h := tokenHistory{map[common.Hash]bool{}, map[credit][]uint64{}}
	// The bridge's tokens are in the Escrow on Ashgrove. On Brindle they come from the zero address, and go back to it.
	pools := [2]common.Address{protocol.Ashgrove: deployed.Ashgrove.Custodian}
	for _, ledger := range protocol.Sides {
		for _, event := range d.tokenTransfers(ledger) {
			switch from, to := event.From == pools[ledger], event.To == pools[ledger]; {
			case from && to: // The Escrow pays itself as a probe.
			case to:
				h.taken[event.Raw.TxHash] = true
			case from:
				given := credit{ledger, event.To, event.Value.Uint64()}
				h.credits[given] = append(h.credits[given], event.Raw.BlockNumber)
			}
		}
	}
	return h
}

// claim uses up a credit that ends the transfer: to its recipient, or for a deposit back to its sender.
func (h tokenHistory) claim(source protocol.Side, sent record.Sent) bool {
	endings := []credit{{source.Other(), sent.To, sent.Amount}}
	if source == protocol.Ashgrove {
		endings = append(endings, credit{source, sent.From, sent.Amount})
	}
	for _, ending := range endings {
		if blocks := h.credits[ending]; len(blocks) > 0 {
			h.credits[ending] = blocks[:len(blocks)-1]
			return true
		}
	}
	return false
}

// checkEveryTransferEndedOnce holds what the users sent against the tokens' events. Every credit must end a
// transfer of its own, but for those that the thief or the reorg got before the pause.
func (d *drill) checkEveryTransferEndedOnce(atPause audit.Report) {
	d.t.Helper()
	history, sent := d.readTokenHistory(), d.users.Record().Sent
	owed, ended := map[common.Address]uint64{}, 0
	for _, source := range protocol.Sides {
		for _, transfer := range slices.Concat(sent[source], d.fromWallets[source]) {
			switch {
			case !history.taken[transfer.Tx]: // It was never sent, or the pause refused it, or the reorg dropped it.
			case source == protocol.Brindle && transfer.ToRefused:
				owed[transfer.To] += transfer.Amount
			case history.claim(source, transfer):
				ended++
			default:
				d.t.Errorf("%s: %d from %s in transaction %s never ended", source, transfer.Amount, transfer.From, transfer.Tx)
			}
		}
	}

	lost := d.checkLeftovers(history, sent, atPause)
	d.checkDebts(owed)
	d.t.Logf("%d transfers ended once each; the incident cost %d credits, and %s", ended, lost, atPause.Shortfall)
}

func (d *drill) checkLeftovers(history tokenHistory, sent [2][]record.Sent, atPause audit.Report) (lost int) {
	d.t.Helper()
	pausedBy := [2]uint64{atPause.Ashgrove.To, atPause.Brindle.To}
	for given, blocks := range history.credits {
		if lost += len(blocks); len(blocks) > 0 && blocks[len(blocks)-1] > pausedBy[given.ledger] {
			d.t.Errorf("%+v ends no transfer, and came after the pause", given)
		}
	}
	for _, source := range protocol.Sides {
		for _, transfer := range sent[source] {
			// The reorg dropped it, or held it up behind a dropped nonce until the pause refused it.
			if _, orphaned := d.orphaned.Load(transfer.Tx); orphaned && !history.taken[transfer.Tx] && history.claim(source, transfer) {
				d.t.Logf("%s: %d was delivered and then orphaned (%d fillers took its nonce)", source, transfer.Amount, transfer.Fillers)
			}
		}
	}
	for given, blocks := range history.credits {
		if len(blocks) > 0 && given.to != d.net.Accounts[network.AttackerKey] {
			d.t.Errorf("%+v is a second ending, or of nothing that was sent", given)
		}
	}
	return lost
}

// checkDebts requires that each blocked recipient is owed its true burns and no more, and has one collect.
func (d *drill) checkDebts(owed map[common.Address]uint64) {
	d.t.Helper()
	end := d.current.Ashgrove
	var collector common.Address
	for _, creditor := range scenario.Refused(protocol.Ashgrove) {
		debt := d.view(end, bridge.Escrow.PackOwed(creditor), bridge.Escrow.UnpackOwed)
		if debt.Uint64() != owed[creditor] {
			d.t.Errorf("%s is owed %d, for burns of %d", creditor, debt, owed[creditor])
		}
		if owed[creditor] > owed[collector] {
			collector = creditor
		}
	}

	d.cast(network.IssuerKey, protocol.Ashgrove, end.Token.Hex(), "unBlacklist(address)", collector.Hex())
	// A call pays as far as the next debt that a repair has struck, and true debts can lie between a thief's.
	calls := 0
	for ; calls < 10 && d.view(end, bridge.Escrow.PackOwed(collector), bridge.Escrow.UnpackOwed).Sign() > 0; calls++ {
		d.cast(network.IssuerKey, protocol.Ashgrove, end.Bridge.Hex(), "payDebt(address)", collector.Hex())
	}
	var paid uint64
	for given, blocks := range d.readTokenHistory().credits {
		if given == (credit{protocol.Ashgrove, collector, given.amount}) {
			paid += given.amount * uint64(len(blocks))
		}
	}
	if isThiefs := collector == scenario.Refused(protocol.Ashgrove)[0]; paid == 0 || paid != owed[collector] || calls > 1 && !isThiefs {
		d.t.Errorf("%d calls paid %s %d, for burns of %d", calls, collector, paid, owed[collector])
	}
	d.t.Logf("%d calls paid %s", calls, collector)
	if report := d.audit(); !report.Sound || report.Backing != report.Supply {
		d.t.Errorf("at the end:\n%s", &report)
	}
}
