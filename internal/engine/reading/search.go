package reading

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
	PaidTopic      = bridge.Minter.GetABI().Events["Paid"].ID
	cancelledTopic = bridge.References.GetABI().Events["Cancelled"].ID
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
	payments map[OwnRef]loggedPayment
	// before has the last earlier block that used each series, under the series' number zero.
	before map[OwnRef]uint64
}

type loggedPayment struct {
	payment *Payment // nil if the reference was cancelled
	entry   EntryID
}

// EntryID is a payment's place in its outbox.
type EntryID struct {
	Lane   int
	Number uint64
}

func (r OwnRef) series() OwnRef {
	if series, _, isNumbered := protocol.SplitRef(r.Hash); isNumbered {
		r.Hash = series.Ref(0)
	}
	return r
}

// addPayments finds the payment behind each paid claim. The contract names a block, and each use of a series names the block
// of the one before, so a search passes at most 64 uses (127 in a window), however old the reference is.
func (v *View) addPayments(ctx context.Context, claims []Claim) error {
	var open []*Claim
	for i, one := range claims {
		if one.State == Paid && one.Payment == nil {
			open = append(open, &claims[i])
		}
	}
	for span, widest := uint64(1), uint64(CommonSpan); len(open) > 0; {
		round := searchRound{span: span, next: map[*Claim]uint64{}}
		var err error
		for kind := fromSignedBurns; err == nil && kind <= fromVersion1; kind++ {
			err = v.searchPages(ctx, kind, open, &round)
			open = slices.DeleteFunc(open, func(one *Claim) bool { return one.Payment != nil })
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
				return fmt.Errorf("%s was paid in block %d or before: %w", one.Reference, one.searchFrom, ErrNoLog)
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
	next map[*Claim]uint64 // where each goes on
}

// searchPages looks for each claim in one kind of log.
func (v *View) searchPages(ctx context.Context, from logKind, open []*Claim, round *searchRound) error {
	wanted := map[page][]*Claim{}
	for _, one := range open {
		series, _, isNumbered := protocol.SplitRef(one.Hash)
		p := page{from, one.Owner, one.searchFrom - min(one.searchFrom, round.span-1), one.searchFrom}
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
		return v.Pages.Get(ctx, pages[i], func() (logged, error) { return v.readPage(ctx, pages[i]) })
	})
	for i, p := range pages {
		round.uses += uint64(len(found[i].payments))
		for _, one := range wanted[p] {
			paid := found[i].payments[one.OwnRef]
			one.Payment, one.Entry, round.next[one] = paid.payment, paid.entry, max(round.next[one], found[i].before[one.series()])
		}
	}
	return err
}

func (v *View) readPage(ctx context.Context, p page) (logged, error) {
	found := logged{map[OwnRef]loggedPayment{}, map[OwnRef]uint64{}}
	query := Filter(v.Ends(), bridge.QueuedTopic, common.Hash{}, common.Hash{})
	switch p.kind {
	case fromVersion1:
		return found, v.readOldSingles(ctx, p, found)
	case fromPaidOrCancelled:
		state, err := v.State(ctx)
		if err != nil {
			return found, err
		}
		query.Addresses, query.Topics = append(query.Addresses, state.Contracts.References), [][]common.Hash{{PaidTopic, cancelledTopic}}
	}
	query.Topics = append(query.Topics, []common.Hash{AddressTopic(p.owner)})
	logs, err := v.RPC.Logs(ctx, Between(query, p.first, p.last))
	for i := 0; err == nil && i < len(logs); i++ {
		err = found.add(v.Bridge, &logs[i], p.first)
	}
	return found, err
}

// add decodes a Cancelled, a Paid or a Queued event of a page that begins at a block.
func (l logged) add(contracts bridge.Bridge, log *types.Log, first uint64) error {
	return eachUse(contracts, log, func(used OwnRef, usedBefore uint64, payment *Payment, entry EntryID) {
		if l.payments[used] = (loggedPayment{payment, entry}); 0 < usedBefore && usedBefore < first {
			l.before[used.series()] = max(l.before[used.series()], usedBefore)
		}
	})
}

// eachUse calls note for each reference that such an event uses, in order. A cancelled one has no payment.
func eachUse(contracts bridge.Bridge, log *types.Log, note func(used OwnRef, usedBefore uint64, payment *Payment, entry EntryID)) error {
	if event, err := bridge.References.UnpackCancelledEvent(log); err == nil {
		note(OwnRef{event.Owner, event.Ref}, event.UsedBefore, nil, EntryID{})
		return nil
	}
	if event, err := bridge.Minter.UnpackPaidEvent(log); err == nil {
		for i := range len(event.Payments) / protocol.PaymentSize {
			ref, packed := refInGroup(event.FirstRef, event.Texts, i), event.Payments[i*protocol.PaymentSize:]
			amount := protocol.Amount(protocol.Uint40(packed[common.AddressLength:]))
			payment := &Payment{To: common.Address(packed), Amount: amount, Tx: log.TxHash, Block: log.BlockNumber, Instant: true}
			note(OwnRef{event.Sender, ref}, event.UsedBefore, payment, EntryID{})
		}
		return nil
	}
	run, err := contracts.ParseQueued(log)
	for i, n := range run.Notes {
		payment := &Payment{To: run.Entries[i].Recipient, Amount: run.Entries[i].Amount, Tx: log.TxHash, Block: log.BlockNumber}
		if payment.Fast = run.Entries[i].Kind == protocol.FastDeposit; run.Entries[i].Kind == protocol.OnwardBurn {
			payment.LastChain = run.Entries[i].LastChain()
		}
		note(OwnRef{n.Owner, n.Ref}, n.UsedBefore, payment, EntryID{run.Lane, run.First() + uint64(i)})
	}
	return err
}

// PaidIn returns the references that a Queued or a Paid event has paid.
func PaidIn(contracts bridge.Bridge, log *types.Log) (paid []Claim, _ error) {
	err := eachUse(contracts, log, func(used OwnRef, _ uint64, payment *Payment, entry EntryID) {
		if used.Hash != (common.Hash{}) {
			paid = append(paid, Claim{OwnRef: used, Use: Use{State: Paid, Payment: payment}, Entry: entry})
		}
	})
	return paid, err
}

// refInGroup returns the reference of a group's payment, or zero if it has none.
func refInGroup(first common.Hash, texts []byte, index int) common.Hash {
	switch {
	case len(texts) >= (index+1)*common.HashLength:
		return common.Hash(texts[index*common.HashLength:])
	case first == common.Hash{}:
		return first
	}
	return protocol.RefPlus(first, uint64(index))
}

// TextsPaidIn returns the transfers that a sender made under texts in one block of a direction's source, by the texts' hashes.
func (c *Reader) TextsPaidIn(ctx context.Context, direction protocol.Direction, from common.Address, block uint64) (map[common.Hash]Payment, error) {
	return Read(ctx, c, func(both Views) (map[common.Hash]Payment, error) {
		source, p := both[direction.Source()], page{fromOwnQueued, from, block, block}
		found, err := source.Pages.Get(ctx, p, func() (logged, error) { return source.readPage(ctx, p) })
		paid := map[common.Hash]Payment{}
		for used, one := range found.payments {
			if _, _, isNumbered := protocol.SplitRef(used.Hash); !isNumbered && used.Owner == from {
				paid[used.Hash] = *one.payment
			}
		}
		return paid, err
	})
}

// AddFillFees sets FillFeeBps in the fast payments of some claims. It takes a request for each chunk that has any.
func (v *View) AddFillFees(ctx context.Context, claims []Claim) error {
	type spot struct {
		lane         int
		chunk, block uint64
	}
	read := map[spot][]bridge.Run{}
	for i, one := range claims {
		if one.Payment == nil || !one.Payment.Fast || one.Payment.Route != "" {
			continue
		}
		at := spot{one.Entry.Lane, protocol.ChunkOf(one.Entry.Number), one.Payment.Block}
		if read[at] == nil {
			logs, err := v.RPC.Logs(ctx, Between(v.ChunkFilter(bridge.QueueTopics, at.lane, at.chunk), at.block, at.block))
			if err == nil {
				read[at], err = v.ParseRuns(logs)
			}
			if err != nil {
				return v.Named(err)
			}
		}
		n := slices.IndexFunc(read[at], func(run bridge.Run) bool { return run.Has(one.Entry.Number) })
		if n < 0 {
			return fmt.Errorf("%s was paid in block %d: %w", one.Reference, at.block, ErrNoLog)
		}
		paid, run := *one.Payment, read[at][n] // Other callers share the Payment.
		paid.FillFeeBps = run.Notes[one.Entry.Number-run.First()].Offer.FeeBps
		claims[i].Payment = &paid
	}
	return nil
}
