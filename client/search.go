package client

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

var (
	paidTopic      = minter.GetABI().Events["Paid"].ID
	cancelledTopic = references.GetABI().Events["Cancelled"].ID
)

// logKind is one kind of log that can record the use of a reference.
type logKind int

const (
	fromSignedBurns logKind = iota // It comes first, because one query serves all owners.
	fromOwnQueued
	fromPaidOrCancelled
	fromVersion1
)

// page names the logs of one kind in some blocks. Those of signed burns have no owner.
type page struct {
	kind        logKind
	owner       common.Address
	first, last uint64
}

// logged is what a page has.
type logged struct {
	payments map[ownRef]loggedPayment
	// before has the last earlier block that used each series, under the series' number zero.
	before map[ownRef]uint64
}

type loggedPayment struct {
	payment *Payment // nil if the reference was cancelled
	entry   entryID
}

// entryID is a payment's place in its outbox.
type entryID struct {
	lane   int
	number uint64
}

func (r ownRef) series() ownRef {
	if series, _, isNumbered := protocol.SplitRef(r.ref); isNumbered {
		r.ref = series.Ref(0)
	}
	return r
}

// addPayments finds the payment behind each paid claim. The contract names a block, and each use of a series names the block
// of the one before, so a search passes at most 64 uses (127 in a window), however old the reference is.
func (v *view) addPayments(ctx context.Context, claims []claim) error {
	var open []*claim
	for i, one := range claims {
		if one.State == Paid && one.Payment == nil {
			open = append(open, &claims[i])
		}
	}
	for span, widest := uint64(1), uint64(commonSpan); len(open) > 0; {
		round := searchRound{span: span, next: map[*claim]uint64{}}
		var err error
		for kind := fromSignedBurns; err == nil && kind <= fromVersion1; kind++ {
			err = v.searchPages(ctx, kind, open, &round)
			open = slices.DeleteFunc(open, func(one *claim) bool { return one.Payment != nil })
		}
		if err != nil && (span == 1 || ctx.Err() != nil) {
			return err
		} else if err != nil { // The range may be more than the node allows.
			span = max(span/8, 1)
			widest = span
			continue
		}
		for _, one := range open {
			if round.next[one] == 0 {
				return fmt.Errorf("%s was paid in block %d or before: %w", one.Reference, one.searchFrom, errNoLog)
			}
			one.searchFrom = round.next[one]
		}
		span = max(min(8*span, widest, span*usesPerRound/(round.uses+1)), 1)
	}
	return nil
}

// usesPerRound is how many uses a search aims to read in one round. It takes in more blocks while it finds fewer.
const usesPerRound = 8_000

// searchRound is one step back, for all the claims of a search.
type searchRound struct {
	span uint64            // how many blocks it reads for each
	uses uint64            // how many it has read
	next map[*claim]uint64 // where each goes on
}

// searchPages looks for each claim in one kind of log.
func (v *view) searchPages(ctx context.Context, from logKind, open []*claim, round *searchRound) error {
	wanted := map[page][]*claim{}
	for _, one := range open {
		series, _, isNumbered := protocol.SplitRef(one.ref)
		p := page{from, one.owner, one.searchFrom - min(one.searchFrom, round.span-1), one.searchFrom}
		switch {
		case from == fromVersion1 && (isNumbered || v.Version1 == common.Address{}):
			continue
		case from == fromSignedBurns && (!isNumbered || series != protocol.Window):
			continue
		case from == fromSignedBurns:
			p.owner = common.Address{}
		}
		wanted[p] = append(wanted[p], one)
	}
	pages := slices.Collect(maps.Keys(wanted))
	found, err := ethrpc.Each(ctx, v.RPC, len(pages), func(ctx context.Context, i int) (logged, error) {
		return v.pages.get(ctx, pages[i], func() (logged, error) { return v.readPage(ctx, pages[i]) })
	})
	for i, p := range pages {
		round.uses += uint64(len(found[i].payments))
		for _, one := range wanted[p] {
			paid := found[i].payments[one.ownRef]
			one.Payment, one.entry, round.next[one] = paid.payment, paid.entry, max(round.next[one], found[i].before[one.series()])
		}
	}
	return err
}

func (v *view) readPage(ctx context.Context, p page) (logged, error) {
	found := logged{map[ownRef]loggedPayment{}, map[ownRef]uint64{}}
	query := filter(v.Ends(), bridge.QueuedTopic, common.Hash{}, common.Hash{})
	switch p.kind {
	case fromVersion1:
		return found, v.readOldSingles(ctx, p, found)
	case fromPaidOrCancelled:
		state, err := v.state(ctx)
		if err != nil {
			return found, err
		}
		query.Addresses, query.Topics = append(query.Addresses, state.Contracts.References), [][]common.Hash{{paidTopic, cancelledTopic}}
	}
	query.Topics = append(query.Topics, []common.Hash{addressTopic(p.owner)})
	logs, err := v.RPC.Logs(ctx, between(query, p.first, p.last))
	for i := 0; err == nil && i < len(logs); i++ {
		err = found.add(v.Bridge, &logs[i], p.first)
	}
	return found, err
}

// add decodes a Cancelled, a Paid or a Queued event of a page that begins at a block.
func (l logged) add(contracts bridge.Bridge, log *types.Log, first uint64) error {
	return eachUse(contracts, log, func(used ownRef, usedBefore uint64, payment *Payment, entry entryID) {
		if l.payments[used] = (loggedPayment{payment, entry}); 0 < usedBefore && usedBefore < first {
			l.before[used.series()] = max(l.before[used.series()], usedBefore)
		}
	})
}

// eachUse calls note for each reference that such an event uses, in order. A cancelled one has no payment.
func eachUse(contracts bridge.Bridge, log *types.Log, note func(used ownRef, usedBefore uint64, payment *Payment, entry entryID)) error {
	if event, err := references.UnpackCancelledEvent(log); err == nil {
		note(ownRef{event.Owner, event.Ref}, event.UsedBefore, nil, entryID{})
		return nil
	}
	if event, err := minter.UnpackPaidEvent(log); err == nil {
		for i := range len(event.Payments) / protocol.PaymentSize {
			ref, packed := refInGroup(event.FirstRef, event.Texts, i), event.Payments[i*protocol.PaymentSize:]
			amount := protocol.Amount(protocol.Uint40(packed[common.AddressLength:]))
			payment := &Payment{To: common.Address(packed), Amount: amount, Tx: log.TxHash, Block: log.BlockNumber, Instant: true}
			note(ownRef{event.Sender, ref}, event.UsedBefore, payment, entryID{})
		}
		return nil
	}
	run, err := contracts.ParseQueued(log)
	for i, n := range run.Notes {
		payment := &Payment{To: run.Entries[i].Recipient, Amount: run.Entries[i].Amount, Tx: log.TxHash, Block: log.BlockNumber}
		note(ownRef{n.Owner, n.Ref}, n.UsedBefore, payment, entryID{run.Lane, run.First() + uint64(i)})
	}
	return err
}
