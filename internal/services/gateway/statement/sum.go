package statement

import (
	"context"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Statement sums the booked part of a period. It reads no payment, so its work grows only with the number of batches and blocks.
func (b *Books) Statement(ctx context.Context, period transfer.Period) (payments.Statement, error) {
	s, err := b.open(ctx, period)
	if err != nil {
		return payments.Statement{}, err
	}
	made := payments.Statement{Treasury: b.Accounts[0], From: period.From, To: period.To, Through: s.To, Final: s.To.Equal(period.To)}
	made.Route, made.AshgroveName, made.BrindleName = s.ledger(protocol.Brindle), b.Deployment.Name(protocol.Ashgrove), b.Deployment.Name(protocol.Brindle)
	if made.Missing, err = b.missing(ctx, &s); err != nil {
		return payments.Statement{}, err
	}
	flows := made.Flows()
	var own [len(protocol.Sides)]moved
	if err := b.eachEntry(ctx, &s, func(e store.Entry) {
		if b.shows(e.Account) && s.has(e.Movement) {
			s.count(e, flows[kindOf(e.Movement)])
		}
		if b.shows(e.Account) || b.showsTreasury() {
			s.book(e, &own)
		}
	}); err != nil {
		return payments.Statement{}, err
	}
	for _, side := range protocol.Sides {
		if *made.Book(side), err = b.tie(ctx, &s, side, &own[side]); err != nil {
			return payments.Statement{}, err
		}
	}
	s.rides.charge(flows)
	for _, flow := range flows {
		made.Revenue += flow.Revenue
	}
	return made, b.checkStillKept(ctx, &s)
}

// moved is what payments did to the treasury's tokens on one ledger.
type moved struct{ paid, received, revenue protocol.Amount }

// book adds what an entry did to the treasury's money in the span.
func (s *span) book(e store.Entry, own *[len(protocol.Sides)]moved) {
	isFromTreasury := !e.Queue.IsSponsored()
	paysTreasury := e.Status == payments.Succeeded && e.IsToTreasury || e.Status == payments.Refunded && isFromTreasury
	if side := e.EndsOn(); paysTreasury && s.opening[side].Number < e.EndedIn && e.EndedIn <= s.closing[side].Number {
		own[side].received += e.Amount - e.Loss
	}
	if source := &own[e.Queue.Source()]; s.hasSent(e.Movement) {
		source.received += e.Revenue
		if source.revenue += e.Revenue; isFromTreasury {
			source.paid += e.Amount
		}
	}
}

// count adds an entry that the span has to its flow.
func (s *span) count(e store.Entry, flow *payments.Flow) {
	if s.wasSentEarlier(e.Movement) {
		flow.InFlightBefore.Add(e.Total)
	} else {
		flow.Sent.Add(e.Total)
		flow.Revenue += e.Revenue
	}
	switch s.outcomeOf(e.Movement) {
	case payments.WasDelivered:
		flow.Delivered.Add(e.Total)
		flow.Loss += e.Loss
	case payments.WasRefunded:
		flow.Refunded.Add(e.Total)
		flow.Loss += e.Loss
	case payments.WasVoided:
		flow.Voided.Add(e.Total)
	case payments.StillOwed:
		flow.Owed.Add(e.Total)
		flow.InFlight.Add(e.Total)
	default:
		flow.InFlight.Add(e.Total)
	}
}

// tie adds the balances and the gas to what the payments did on one ledger, and divides that ledger's rides.
func (b *Books) tie(ctx context.Context, s *span, side protocol.Side, own *moved) (_ payments.Book, err error) {
	var spenders spenders
	var unshared big.Int
	for _, account := range b.Accounts {
		spenders.find(account)
	}
	err = b.eachCost(ctx, s, side, func(costs []store.Cost) error {
		for _, cost := range costs {
			spenders.find(cost.Account).add(cost)
			unshared.Add(&unshared, s.rides.divide(cost))
		}
		return nil
	})
	withheld := transfer.Balance{Missing: "Only the gateway's company sees the treasury's balance."}
	book := payments.Book{Opening: withheld, Closing: withheld, Paid: own.paid, Received: own.received, Revenue: own.revenue, Gas: []payments.Gas{}}
	if err != nil || !b.showsTreasury() {
		return book, err
	}

	var tokens [2]transfer.Balance
	var coins [2][]store.Coins
	for i, at := range []transfer.Block{s.opening[side], s.closing[side]} {
		if tokens[i], coins[i], err = b.holdings(ctx, side, at); err != nil {
			return payments.Book{}, err
		}
	}
	var tied transfer.Book
	tied.Sent.Amount, tied.Received.Amount = own.paid, own.received
	tied.SetBalances(tokens[0], tokens[1])
	book.Opening, book.Closing, book.Outside, book.UnsharedGasWei = tied.Opening, tied.Closing, tied.Outside, weiOrNothing(&unshared)
	for _, one := range spenders {
		book.Gas = append(book.Gas, one.between(coins[0], coins[1]))
	}
	return book, nil
}

func (b *Books) holdings(ctx context.Context, side protocol.Side, at transfer.Block) (transfer.Balance, []store.Coins, error) {
	held, err := b.Store.Holdings(ctx, side, at.Number)
	if err != nil || held.Hash == at.Hash {
		return transfer.Balance{Block: &at.Number, Amount: &held.Tokens}, held.Coins, err
	}
	tokens, coins := b.askHoldings(ctx, side, at)
	return tokens, coins, nil
}

// spender sums one account's transactions.
type spender struct {
	payments.Gas
	gas, fees big.Int
}

// spenders may include a sponsor's account that has since been replaced.
type spenders []*spender

func (all *spenders) find(account common.Address) *spender {
	at := slices.IndexFunc(*all, func(s *spender) bool { return s.Account == account })
	if at < 0 {
		at, *all = len(*all), append(*all, &spender{Gas: payments.Gas{Account: account}})
	}
	return (*all)[at]
}

func (s *spender) add(cost store.Cost) {
	s.gas.Add(&s.gas, cost.Gas)
	s.fees.Add(&s.fees, cost.Value)
	if s.Transactions++; cost.HasReverted {
		s.Reverted++
	}
}

func (s *spender) between(opening, closing []store.Coins) payments.Gas {
	s.GasWei, s.FeesWei = s.gas.String(), s.fees.String()
	isOwn := func(c store.Coins) bool { return c.Account == s.Account }
	outside := new(big.Int).Add(&s.gas, &s.fees)
	if at := slices.IndexFunc(opening, isOwn); at >= 0 {
		s.OpeningWei = opening[at].Wei.String()
		outside.Sub(outside, opening[at].Wei)
	}
	if at := slices.IndexFunc(closing, isOwn); at >= 0 {
		s.ClosingWei = closing[at].Wei.String()
		outside.Add(outside, closing[at].Wei)
	}
	if s.OpeningWei != "" && s.ClosingWei != "" {
		s.OutsideWei = outside.String()
	}
	return s.Gas
}
