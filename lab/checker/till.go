package checker

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/lab/record"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// order is all that a ledger shows of a request to the gateway. Requests for the treasury to pay one recipient the same
// amount have the same order, so they are counted together.
type order struct {
	kind             kind
	owner, recipient common.Address
	amount           int64
	number           uint64 // of a customer's burn, in its window
}

func orderOf(chain protocol.Side, sent *record.Sent) order {
	o := order{deposit, sent.From, sent.To, int64(sent.Amount), sent.Number}
	if chain == protocol.Brindle {
		o.kind = burn
	} else if sent.Instant {
		o.kind = instant
	}
	return o
}

func (o order) isRefill() bool { return o.kind == deposit && o.recipient == o.owner }

func (o order) String() string {
	return fmt.Sprintf("%s of %s from %s to %s", o.kind, dollars(o.amount), o.owner, o.recipient)
}

// payment is money that the treasury paid, or that a customer burned with a number of its window.
type payment struct {
	order
	ref   common.Hash
	place place // in the outbox, unless it is instant
	tx    *common.Hash
	in    *block
}

// addPayments checks that the token agrees with each instant payment, and that nothing else left the treasury.
func (in *inspection) addPayments(e *events, unclaimed multiset[move]) {
	var unexplained int64
	for _, m := range e.moves {
		if m.from == in.treasury {
			unexplained += m.amount
		}
	}
	for _, p := range e.payments {
		if p.kind == instant && !unclaimed.take(move{p.owner, p.recipient, p.amount}) {
			in.report(Missing, fmt.Sprintf("an %s was logged, but the token shows no credit", p.order), e.tx)
			continue
		}
		if p.owner == in.treasury {
			unexplained -= p.amount
		}
		p.in = in.block
		in.payments = append(in.payments, p)
	}
	if unexplained > 0 {
		in.report(Unrequested, fmt.Sprintf("%s left the treasury outside any payment", dollars(unexplained)), e.tx)
	}
}

// tab is the requests for one order, and the payments of it.
type tab struct {
	requests, refused int
	paid              []*payment // on the present branch
	orphaned          []*payment
}

// till has a tab for every order that was requested. It is nil in a network without a gateway.
type till map[order]*tab

func newTill(s *scenario.Scenario, sent record.Record) till {
	if !s.HasGateway() {
		return nil
	}
	tabs := till{}
	for chain, request := range sent.Requests() {
		o := orderOf(chain, request)
		if tabs[o] == nil {
			tabs[o] = &tab{}
		}
		if tabs[o].requests++; request.Exchange.Payment == "" && request.Exchange.Refusal != 0 {
			tabs[o].refused++
		}
	}
	return tabs
}

// applyPayments finds the payments that no request accounts for, on whichever branch they are made.
func (r *replay) applyPayments(s *side, b *block) {
	for i := range b.payments {
		p := &b.payments[i]
		report := func(kind Kind, why string, txs ...*common.Hash) {
			r.report(kind, b.published, fmt.Sprintf("%s block %d has the %s, %s", s.name, b.number, p.order, why), append(txs, p.tx)...)
		}
		t := r.till[p.order]
		if t == nil {
			if r.till != nil && !p.isRefill() {
				report(Unrequested, "which nobody asked for")
			}
			continue
		}
		switch t.paid = append(t.paid, p); {
		case len(t.paid) > t.requests:
			report(PaidTwice, fmt.Sprintf("which makes %d payments for %d requests", len(t.paid), t.requests), t.paid[0].tx)
		case len(t.paid) > t.requests-t.refused:
			report(RefusedButPaid, "which the gateway refused")
		}
	}
}

func (tabs till) undo(b *block) {
	for i := range b.payments {
		if t := tabs[b.payments[i].order]; t != nil {
			t.paid, t.orphaned = t.paid[:len(t.paid)-1], append(t.orphaned, &b.payments[i])
		}
	}
}

// take removes the first surviving payment that is wanted, and returns nil if there is none.
func (t *tab) take(wanted func(*payment) bool) *payment {
	i := slices.IndexFunc(t.paid, wanted)
	if i < 0 {
		return nil
	}
	p := t.paid[i]
	t.paid = slices.Delete(t.paid, i, i+1)
	return p
}

// firstBlock is the first on any branch to have paid the reference that p paid.
func (t *tab) firstBlock(p *payment) *block {
	first := p.in
	for _, earlier := range t.orphaned {
		if earlier.ref == p.ref && earlier.in.published.Before(first.published) {
			first = earlier.in
		}
	}
	return first
}

// pair gives each surviving payment to one request. The gateway's word only chooses between payments of the same order:
// a request gets the one with the reference that it was told, or else the earliest that is left.
func (tabs till) pair(sent record.Record) map[*record.Sent]*payment {
	paired := map[*record.Sent]*payment{}
	for _, claims := range []func(*record.Exchange, *payment) bool{
		func(e *record.Exchange, p *payment) bool { return e.Statement.Ref == p.ref },
		func(e *record.Exchange, _ *payment) bool { return e.Payment != "" },
		func(*record.Exchange, *payment) bool { return true },
	} {
		for chain, request := range sent.Requests() {
			if paired[request] == nil {
				paired[request] = tabs[orderOf(chain, request)].take(func(p *payment) bool { return claims(request.Exchange, p) })
			}
		}
	}
	return paired
}
