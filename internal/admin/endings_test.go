package admin_test

import (
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/lab/genesis"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
)

// credit is tokens that the bridge gave someone.
type credit struct {
	ledger scenario.Chain
	to     common.Address
	amount uint64
}

// books is what the tokens' own events say. It uses nothing that the bridge logged.
type books struct {
	taken   map[common.Hash]bool // the transactions in which the bridge took a user's tokens
	credits map[credit][]uint64  // the blocks of each
}

func (d *drill) readBooks() books {
	b, token := books{map[common.Hash]bool{}, map[credit][]uint64{}}, bindings.NewDollarToken()
	for ledger, pool := range []common.Address{scenario.Ashgrove: genesis.Deployment.Ashgrove.Bridge, scenario.Brindle: {}} {
		ledger := scenario.Chain(ledger)
		nodes := chain.Dial(genesis.End(ledger).ChainID, d.url(ledger))
		head, err := nodes.Head(d.t.Context())
		must(d.t, err)
		logs, err := nodes.Logs(d.t.Context(), ethereum.FilterQuery{
			Addresses: []common.Address{genesis.End(ledger).Token}, FromBlock: new(big.Int), ToBlock: new(big.Int).SetUint64(head.Number),
		})
		must(d.t, err)
		for _, log := range logs {
			switch event, err := token.UnpackTransferEvent(&log); {
			case err != nil || event.From == event.To:
			case event.To == pool:
				b.taken[log.TxHash] = true
			case event.From == pool:
				given := credit{ledger, event.To, event.Value.Uint64()}
				b.credits[given] = append(b.credits[given], log.BlockNumber)
			}
		}
	}
	return b
}

// claim uses up a credit that ends the transfer: to its recipient, or for a deposit back to its sender.
func (b books) claim(source scenario.Chain, sent record.Sent) bool {
	endings := []credit{{source.Other(), sent.To, sent.Amount}}
	if source == scenario.Ashgrove {
		endings = append(endings, credit{source, sent.From, sent.Amount})
	}
	for _, ending := range endings {
		if blocks := b.credits[ending]; len(blocks) > 0 {
			b.credits[ending] = blocks[:len(blocks)-1]
			return true
		}
	}
	return false
}

// checkEveryTransferEndedOnce holds what the users sent against the tokens' events. Every credit must end a
// transfer of its own, but for those that the thief or the reorg got before the pause.
func (d *drill) checkEveryTransferEndedOnce(atPause audit.Report) {
	d.t.Helper()
	books, sent := d.readBooks(), d.users.Record().Sent
	owed, ended := map[common.Address]uint64{}, 0
	for _, source := range scenario.Chains {
		for _, transfer := range sent[source] {
			switch {
			case !books.taken[transfer.Tx]: // It was never sent, or the pause refused it, or the reorg dropped it.
			case source == scenario.Brindle && transfer.ToRefused:
				owed[transfer.To] += transfer.Amount
			case books.claim(source, transfer):
				ended++
			default:
				d.t.Errorf("%s: %d from %s in transaction %s never ended", source, transfer.Amount, transfer.From, transfer.Tx)
			}
		}
	}

	lost := d.checkLeftovers(books, sent, atPause)
	d.checkDebts(owed)
	d.t.Logf("%d transfers ended once each; the incident cost %d credits, and %s", ended, lost, atPause.Shortfall)
}

func (d *drill) checkLeftovers(books books, sent [2][]record.Sent, atPause audit.Report) (lost int) {
	d.t.Helper()
	pausedBy := [2]uint64{atPause.Ashgrove.To, atPause.Brindle.To}
	for given, blocks := range books.credits {
		if lost += len(blocks); len(blocks) > 0 && blocks[len(blocks)-1] > pausedBy[given.ledger] {
			d.t.Errorf("%+v ends no transfer, and came after the pause", given)
		}
	}
	for _, source := range scenario.Chains {
		for _, transfer := range sent[source] {
			// The reorg dropped it, or held it up behind a dropped nonce until the pause refused it.
			if _, orphaned := d.orphaned.Load(transfer.Tx); orphaned && !books.taken[transfer.Tx] && books.claim(source, transfer) {
				d.t.Logf("%s: %d was delivered and then orphaned (%d fillers took its nonce)", source, transfer.Amount, transfer.Fillers)
			}
		}
	}
	for given, blocks := range books.credits {
		if len(blocks) > 0 && given.to != d.Accounts[network.AttackerKey] {
			d.t.Errorf("%+v is a second ending, or of nothing that was sent", given)
		}
	}
	return lost
}

// checkDebts requires that each blocked recipient is owed its true burns and no more, and has one collect.
func (d *drill) checkDebts(owed map[common.Address]uint64) {
	d.t.Helper()
	vault := genesis.Deployment.Ashgrove
	nodes := chain.Dial(vault.ChainID, d.url(scenario.Ashgrove))
	head, err := nodes.Head(d.t.Context())
	must(d.t, err)
	var collector common.Address
	for _, creditor := range scenario.Refused(scenario.Ashgrove) {
		debt, err := chain.View(d.t.Context(), nodes, vault.Bridge, head.Hash, chain.Endpoint.PackOwed(creditor), chain.Endpoint.UnpackOwed)
		must(d.t, err)
		if debt.Uint64() != owed[creditor] {
			d.t.Errorf("%s is owed %d, for burns of %d", creditor, debt, owed[creditor])
		}
		if owed[creditor] > owed[collector] {
			collector = creditor
		}
	}

	d.cast(network.IssuerKey, scenario.Ashgrove, vault.Token.Hex(), "unBlacklist(address)", collector.Hex())
	d.cast(network.IssuerKey, scenario.Ashgrove, vault.Bridge.Hex(), "payDebt(address)", collector.Hex())
	if len(d.readBooks().credits[credit{scenario.Ashgrove, collector, owed[collector]}]) != 1 {
		d.t.Errorf("%s was not paid the %d of its burns", collector, owed[collector])
	}
	if report := d.audit(); !report.Sound || report.Backing != report.Supply {
		d.t.Errorf("at the end:\n%s", &report)
	}
}
