package main

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common/math"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/protocol"
)

// smallBatch is as many signed burns as the Go client puts into a transaction with an issuer's token.
const smallBatch = 120

func tokenSettings(usdc *thirdparty.Contracts) []setting {
	return []setting{{}, {usdc: usdc, mintsUSDC: true}, {amsterdam: true, usdc: usdc, mintsUSDC: true}}
}

// compareTokens gives what depends on Brindle's token, for the bridge's own and for Circle's.
func (p *page) compareTokens(usdc *thirdparty.Contracts) error {
	var columns []figures
	for _, s := range tokenSettings(usdc) {
		f, e := figures{}, s.usedEnd(protocol.Deposits)
		if e.priceToken(f); e.err != nil {
			return fmt.Errorf("%s: %w", s, e.err)
		}
		columns = append(columns, f)
	}
	p.heading("Gas for one transfer", "The bridge's own token", "FiatToken", "FiatToken under Amsterdam")
	for _, s := range []step{
		stepOf("Mint to a holder, among 300", "holder"), stepOf("Mint to a holder who has cashed out", "returning"), stepOf("Mint to a new holder", "new"),
		stepOf("Deposit that is refunded", "skip"), stepOf("Single burn with a text", "burn"), stepOf("Burn in a batch of 500", "batched"),
		stepOf("Signed burn, in a batch of 120", "signed"), stepOf("Instant payment to a holder, in a batch of 120", "instant"),
	} {
		cells := []string{s.name}
		for _, f := range columns {
			cells = append(cells, commas(f.sum(s)))
		}
		p.row(cells...)
	}
	return nil
}

func (e *end) priceToken(f figures) {
	entries := e.remittances(deliverySize)
	f["new"] = e.credit(entries)
	for _, entry := range entries {
		e.as(entry.Recipient, tokenABI.PackTransfer(user, sentAmount))
	}
	f["returning"], f["holder"] = e.credit(entries), e.credit(entries)
	e.priceSkips(f)
	f["burn"] = e.call(e.Bridge, e.single(text(0)))
	e.call(e.Bridge, e.batch(numbered, 0, few))
	f["batched"] = each(e.call(e.Bridge, e.batch(numbered, few, batchSize)), batchSize)

	instant := bindings.Group{FirstRef: numbered(few + batchSize)}
	for _, entry := range entries[:smallBatch] {
		instant.Payments = protocol.AppendPayment(instant.Payments, entry.Recipient, remittance)
	}
	f["instant"] = each(e.call(e.Bridge, minterABI.PackPayMany(bindings.Batch{Groups: []bindings.Group{instant}})), smallBatch)

	owners := e.customers(smallBatch)
	for _, owner := range owners {
		e.as(owner.Address(), tokenABI.PackApprove(e.Custodian, math.MaxBig256))
	}
	f["signed"] = each(e.call(e.Bridge, e.signedBurns(owners, 1)), smallBatch)
	for _, owner := range owners {
		e.expect(owner.Address(), 2*remittance)
	}
}
