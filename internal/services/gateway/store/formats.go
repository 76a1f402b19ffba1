package store

import (
	"cmp"
	"maps"
	"math/big"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// These functions are the stored formats. A change to one needs a new schemaVersion and a migration.

// paymentFormat leaves out Seq and Created, which are columns, and the ID, which follows from the Key.
func paymentFormat(c *coder, p *Payment) {
	text(c, &p.Key)
	flaggedQueue(c, &p.Queue, &p.HasOwnID) // Rows of schemas up to 12 may have the next flag set, so it is not free.
	text(c, &p.Caller)
	hasAccount, hasEntry := p.Account != "", p.entry != entry{}
	if c.flag(&p.IsRefill, &hasAccount, &hasEntry); hasAccount {
		text(c, &p.Account)
	}
	if hasEntry {
		number(c, &p.lag)
		number(c, &p.stamp)
	}
	if requestFormat(c, &p.Request); p.Request.Onward != "" {
		number(c, &p.LastChain)
	}
}

// flaggedQueue codes a queue and up to four flags in one byte. Rows of schemas 1 and 2 have the queue alone.
func flaggedQueue(c *coder, queue *Queue, flags ...*bool) {
	const firstFlag, routeBits Queue = 0x40, 0x07
	all := *queue
	for i, isSet := range flags {
		if *isSet {
			all |= firstFlag >> i
		}
	}
	if number(c, &all); c.isReading {
		*queue = all & routeBits
		for i, isSet := range flags {
			*isSet = all&(firstFlag>>i) != 0
		}
	}
}

func requestFormat(c *coder, r *payments.Request) {
	text(c, &r.Direction)
	c.array(r.Recipient[:])
	number(c, &r.Amount)
	text(c, &r.Speed)
	text(c, &r.LedgerReference)
	optional(c, &r.Order, orderFormat)
	hasFee, isOnward := r.FillFeeBps != 0, r.Onward != ""
	if c.flag(&r.ContractAccount, &r.Row, &hasFee, &r.InstantOnly, &isOnward); hasFee {
		number(c, &r.FillFeeBps)
	}
	if isOnward {
		text(c, &r.Onward)
	}
	text(c, &r.Reference)
	names := slices.Sorted(maps.Keys(r.Metadata))
	list(c, &names, func(name *string) {
		text(c, name)
		value := r.Metadata[*name]
		if text(c, &value); c.isReading {
			put(&r.Metadata, *name, value)
		}
	})
}

func orderFormat(c *coder, a *client.Authorization) {
	text(c, &a.Direction)
	c.array(a.From[:])
	c.like(a.To[:], a.From[:])
	number(c, &a.Amount)
	text(c, &a.Reference)
	text(c, &a.Numbered.Series)
	number(c, &a.Numbered.Number)
	number(c, &a.Lifetime)
	var nobody common.Address
	hasTerms := a.Form != "" || a.Fast || a.FillFeeBps != 0 || a.FillBy != 0 || a.Onward != "" || a.LastChain != 0 || a.RefundTo != nobody ||
		a.Fee != 0 || a.FeeTo != nobody || a.Submitter != nobody
	if c.flag(&a.IgnoreQueue, &hasTerms, &a.Fast); hasTerms { // An order of schema 12 keeps its bytes, from which its payment's ID is made.
		text(c, &a.Form)
		number(c, &a.FillFeeBps)
		number(c, &a.FillBy)
		text(c, &a.Onward)
		number(c, &a.LastChain)
		c.array(a.RefundTo[:])
		number(c, &a.Fee)
		c.array(a.FeeTo[:])
		c.array(a.Submitter[:])
	}
	number(c, &a.ValidBefore)
	c.array(a.Bridge[:])
	c.array(a.Batches[:])
	text(c, &a.Signature)
	text(c, &a.TokenSignature)
}

// batchFormat is the part of a batch that never changes.
func batchFormat(c *coder, b *Batch) {
	hasTails := slices.ContainsFunc(b.Members, func(m Member) bool { return m.Tail != reads.Tag{} })
	haveTerms := slices.ContainsFunc(b.Members, func(m Member) bool { return m.LastChain != 0 || m.FeeTo != common.Address{} })
	hasNotes, hasTerms := len(b.Notes) > 0, b.Terms != Terms{} || haveTerms
	hasAccounts := slices.ContainsFunc(b.Members, func(m Member) bool { return m.Account != "" })
	if flaggedQueue(c, &b.Queue, &hasTails, &hasNotes, &hasTerms, &hasAccounts); hasNotes {
		text(c, &b.Notes)
	}
	if hasTerms {
		number(c, &b.FillFeeBps)
		c.flag(&b.AreRows, &haveTerms)
	}
	c.array(b.Link.Previous[:])
	c.array(b.Link.ID[:])
	number(c, &b.After)
	var seq int64
	var accounts names
	last := new(Member)
	list(c, &b.Members, func(m *Member) {
		if near(c, &m.Seq, &seq); hasAccounts {
			accounts.next(c, &m.Account)
		}
		if c.array(m.Tag[:]); hasTails {
			c.array(m.Tail[:])
		}
		c.like(m.Sender[:], last.Sender[:])
		c.like(m.Recipient[:], m.Sender[:])
		number(c, &m.Amount)
		if c.like(m.Ref[:], last.Ref[:]); haveTerms {
			number(c, &m.LastChain)
			c.like(m.FeeTo[:], last.FeeTo[:])
		}
		last = m
	})
}

// names codes texts that repeat. Each is spelled out once, and then named by its place.
type names struct {
	all    []string
	places map[string]int
}

func (n *names) next(c *coder, name *string) {
	place, isKnown := n.places[*name]
	if !isKnown {
		place = len(n.all)
	}
	switch number(c, &place); {
	case place < 0 || place > len(n.all):
		c.isBroken = true
	case place < len(n.all):
		*name = n.all[place]
	default:
		text(c, name)
		n.all = append(n.all, *name)
		put(&n.places, *name, place)
	}
}

// change is a payment's new Progress.
type change struct {
	seq int64
	payments.Progress
}

// batchProgressFormat is the rest of a batch. It is read after batchFormat.
func batchProgressFormat(c *coder, b *Batch) {
	var hasNumbers bool // Up to schema 12, each member could have one more number.
	c.flag(&b.IsCarried, &hasNumbers)
	var series progressSeries
	for i := range b.Members {
		if series.next(c, &b.Members[i].Progress); hasNumbers {
			number(c, new(uint64))
		}
	}
}

func changesFormat(c *coder, changes *[]change) {
	var seq int64
	var series progressSeries
	list(c, changes, func(one *change) {
		near(c, &one.seq, &seq)
		series.next(c, &one.Progress)
	})
}

// progressSeries codes Progresses that mostly differ only in their transfer's number. All else is spelled out once, and then
// named by its index, so that a typical one takes two bytes.
type progressSeries struct {
	distinct []payments.Progress
	indexes  map[payments.Progress]int
	index    int
	// transfer and secondLeg are the last numbers.
	transfer, secondLeg uint64
}

func (s *progressSeries) next(c *coder, p *payments.Progress) {
	shared := *p
	shared.Transfer.Number, shared.Fill.Fee, shared.Fill.Received = 0, 0, 0
	shared.SecondLeg.Transfer.Number, shared.FeePaid = 0, min(p.FeePaid, 1)
	if !c.isReading {
		s.find(shared)
	}
	if number(c, &s.index); s.index < 0 || s.index > len(s.distinct) {
		c.isBroken = true
		return
	}
	if s.index == len(s.distinct) {
		s.distinct = append(s.distinct, shared)
		progressFormat(c, &s.distinct[s.index])
	}
	if c.isReading {
		*p = s.distinct[s.index]
	}
	if near(c, &p.Transfer.Number, &s.transfer); p.Fill.Tx != (payments.Tx{}) {
		number(c, &p.Fill.Fee)
		number(c, &p.Fill.Received)
	}
	if p.SecondLeg != (payments.SecondLeg{}) {
		near(c, &p.SecondLeg.Transfer.Number, &s.secondLeg)
	}
	if p.FeePaid != 0 {
		number(c, &p.FeePaid)
	}
}

func (s *progressSeries) find(shared payments.Progress) {
	if s.indexes == nil {
		s.indexes = map[payments.Progress]int{}
	} else if s.distinct[s.index] == shared {
		return
	}
	var isKnown bool
	if s.index, isKnown = s.indexes[shared]; !isKnown {
		s.index, s.indexes[shared] = len(s.distinct), len(s.distinct)
	}
}

func progressFormat(c *coder, p *payments.Progress) {
	text(c, &p.Status)
	reasonFormat(c, &p.Reason)
	laneFormat(c, &p.Transfer)
	txFormat(c, &p.Source)
	txFormat(c, &p.Destination)
	hasGoneOn, hasFee := p.SecondLeg != payments.SecondLeg{} || p.UnreadUntil != 0, p.FeePaid != 0
	isShort, isFilled := p.PaidOut != nil, p.Fill.Tx != payments.Tx{}
	if c.flag(&isShort, &isFilled, &p.Fill.Final, &hasGoneOn, &hasFee); isShort {
		p.PaidOut = cmp.Or(p.PaidOut, new(protocol.Amount))
		number(c, p.PaidOut)
	}
	if isFilled {
		c.array(p.Fill.Filler[:])
		txFormat(c, &p.Fill.Tx)
	}
	if hasGoneOn {
		laneFormat(c, &p.SecondLeg.Transfer)
		txFormat(c, &p.SecondLeg.Source)
		number(c, &p.UnreadUntil)
	}
	if hasFee {
		number(c, &p.FeePaid)
	}
	asOfFormat(c, &p.AsOf)
}

// laneFormat is a transfer's ID without its number.
func laneFormat(c *coder, id *transfer.ID) {
	leg := path.Join(id.Route, string(id.Direction)) // The first route has no name here.
	if text(c, &leg); c.isReading {
		route, direction := path.Split(leg)
		id.Route, id.Direction = strings.TrimSuffix(route, "/"), protocol.Direction(direction)
	}
	number(c, &id.Lane)
}

func txFormat(c *coder, tx *payments.Tx) {
	c.array(tx.Hash[:])
	number(c, &tx.Block)
}

func asOfFormat(c *coder, at *transfer.AsOf) {
	number(c, &at.Ashgrove)
	number(c, &at.Brindle)
	c.array(at.AshgroveHash[:])
	c.array(at.BrindleHash[:])
	for _, blockTime := range []*time.Time{&at.AshgroveTime, &at.BrindleTime, &at.Time} {
		seconds := blockTime.Unix()
		if near(c, &seconds, new(int64)); c.isReading {
			*blockTime = time.Unix(seconds, 0).UTC()
		}
	}
}

func reasonFormat(c *coder, r *payments.Reason) {
	text(c, &r.Code)
	text(c, &r.Message)
}

func entriesFormat(c *coder, entries *[]Entry) {
	var lastTx common.Hash
	list(c, entries, func(e *Entry) {
		number(c, &e.Queue)
		hasTx := e.SourceTx != common.Hash{} // An entry of schema 12 has none of these.
		if c.flag(&e.IsToTreasury, &hasTx); hasTx {
			c.like(e.SourceTx[:], lastTx[:])
			text(c, &e.Account)
			number(c, &e.Revenue)
			lastTx = e.SourceTx
		}
		text(c, &e.Status)
		number(c, &e.SentIn)
		number(c, &e.EndedIn)
		number(c, &e.Count)
		number(c, &e.Amount)
		number(c, &e.Loss)
	})
}

func costsFormat(c *coder, costs *[]Cost) {
	list(c, costs, func(one *Cost) {
		number(c, &one.Block)
		c.array(one.Account[:])
		c.array(one.Hash[:])
		c.flag(&one.HasReverted)
		optional(c, &one.Gas, weiFormat)
		optional(c, &one.Value, weiFormat)
	})
}

func holdingsFormat(c *coder, h *Holdings) {
	c.array(h.Hash[:])
	number(c, &h.Tokens)
	list(c, &h.Coins, func(one *Coins) {
		c.array(one.Account[:])
		optional(c, &one.Wei, weiFormat)
	})
}

func weiFormat(c *coder, wei *big.Int) {
	digits := wei.Bytes()
	if text(c, &digits); c.isReading {
		wei.SetBytes(digits)
	}
}

func slotsFormat(c *coder, slots *[pageSize]slot) {
	var batch int64
	for i := range slots {
		s := &slots[i]
		if number(c, &s.stage); s.stage != vacant {
			number(c, &s.queue)
			hasAccount, hasDeparted := s.account != 0, s.departures != 0
			if c.flag(&s.isRefill, &hasAccount, &hasDeparted, &s.isWithheld); hasAccount {
				number(c, &s.account)
			}
			if hasDeparted {
				number(c, &s.departures)
			}
			number(c, &s.amount)
			near(c, &s.batch, &batch)
		}
	}
}
