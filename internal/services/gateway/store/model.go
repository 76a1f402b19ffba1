// Package store is the gateway's database, in SQLite or PostgreSQL. It makes no request to a ledger.
package store

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Queue is a way to pay. Each has its own waiting payments, and a batch has payments of one.
type Queue uint8

// The queues. Their numbers are stored.
const (
	Deposits Queue = iota
	Burns
	Instant
	SponsoredDeposits
	SponsoredBurns
)

// Queues lists them all.
var Queues = [...]Queue{Deposits, Burns, Instant, SponsoredDeposits, SponsoredBurns}

func (r Queue) String() string {
	return [...]string{"deposits", "burns", "instant", "sponsored_deposits", "sponsored_burns"}[r]
}

// Source is the ledger on which the queue's batches run.
func (r Queue) Source() protocol.Side {
	if r == Deposits || r == SponsoredDeposits {
		return protocol.Ashgrove
	}
	return protocol.Brindle
}

// IsSponsored reports whether the queue has customers' orders, and not payments of the treasury.
func (r Queue) IsSponsored() bool { return r >= SponsoredDeposits }

// Payment is what was acknowledged. It never changes.
type Payment struct {
	Seq     int64 // its place in the order of arrival
	ID      ID
	Account string // "" for the one that has no name
	Key     string
	Queue   Queue
	Request payments.Request
	// LastChain is the chain ID of the ledger that the Request's own Onward names.
	LastChain uint64
	Caller    string // the name of the API key
	Created   time.Time
	IsRefill  bool
	// HasOwnID is false for a payment that was first accepted under schema 1 or 2, and so is shown with its key's ID.
	HasOwnID bool
	// Deferral is no part of what was acknowledged. Due sets it to why the payment was deferred.
	Deferral payments.Reason
	// IsUnscreened keeps an order from being sent, as a Deferral that withholds it does. It is not stored.
	IsUnscreened bool

	entry
}

// Member is a payment's place in a batch. A ledger pays its Sender's Ref once.
type Member struct {
	Seq       int64
	Account   string
	Tag, Tail reads.Tag
	Sender    common.Address
	Recipient common.Address
	Amount    protocol.Amount
	Ref       common.Hash
	// LastChain is set if it is an onward burn, and FeeTo if it is an order with a fee.
	LastChain uint64
	FeeTo     common.Address
	Progress  payments.Progress
}

// AsMember returns a customer's order as it joins a batch.
func (p *Payment) AsMember() Member {
	order := p.Request.Order
	return p.withTerms(Member{
		Seq: p.Seq, Account: p.Account, Tag: p.ID.Tag(), Sender: order.From, Recipient: order.To, Amount: order.Amount, Ref: order.Ref(),
		Progress: payments.Progress{Status: payments.Sending},
	})
}

// withTerms adds to a member what its payment says of its last ledger and its fees.
func (p *Payment) withTerms(m Member) Member {
	if m.LastChain = p.LastChain; p.Request.Order != nil {
		m.LastChain, m.FeeTo = p.Request.Order.LastChain, p.Request.Order.FeeTo
	} else {
		m.Amount = OrderOf(p.Request).Debit() // A fast row's entry has the filler's fee on top.
	}
	return m
}

// OrderOf returns what a request asks of the treasury, without any number that the gateway gives it.
func OrderOf(r payments.Request) client.Order {
	return client.Order{
		Direction: r.Direction, To: r.Recipient, Amount: r.Amount, Reference: r.LedgerReference, Fast: r.Speed == payments.Fast, FillFeeBps: r.FillFeeBps, IsRow: r.Row,
		Onward: r.Onward,
	}
}

// Terms are what all the payments in a batch of the treasury share.
type Terms struct {
	FillFeeBps uint16 // or 0, unless they are fast
	AreRows    bool
}

// Batch is payments that are sent together. It is on disk before anything is signed for it, so any replica may send it at any time.
type Batch struct {
	Number int64 // its place in the order of sealing
	Queue  Queue
	// Link is its place in the treasury's chain. It is zero for customers' orders, and for payments that were found already made.
	Link reads.Link
	Terms
	// After is a block of the source, up to which none of the members was paid. In a linked batch it is a final one.
	After   uint64
	Members []Member
	// Notes is what a link of the Witness without members logs. Seal sets it.
	Notes []byte
	// IsCarried means that every member is in a final block of the source, so nothing is left to send.
	IsCarried bool
	// WasLost is for Seal. It means that the gateway's own transactions, which the database has lost, have paid these orders.
	WasLost bool
}

// Verdict defers or ends a queued payment.
type Verdict struct {
	Seq    int64
	Reason payments.Reason
	// Until is when the payment is due to be judged again. If it is zero, no ledger will ever pay it.
	Until time.Time
	// AsOf has the final block by which an order ends, for its ledger alone.
	AsOf transfer.AsOf
}
