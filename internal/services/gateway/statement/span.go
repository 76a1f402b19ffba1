package statement

import (
	"context"
	"fmt"
	"slices"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// rowsAtOnce is how many batches' entries, or blocks' costs, one query reads.
const rowsAtOnce = 4_096

// span is the booked part of a period. On each ledger it has the blocks after opening, up to closing.
type span struct {
	transfer.Period
	ledger           func(protocol.Side) string
	kept             store.Books
	opening, closing [len(protocol.Sides)]transfer.Block
	batches          []int64
	rides            rides
}

// open ends the span at one time on both ledgers.
func (b *Books) open(ctx context.Context, period transfer.Period) (s span, err error) {
	if s.kept, err = b.Store.Books(ctx); err != nil {
		return s, err
	}
	if err := checkKept(period, s.kept.EntriesFrom, "sums", "statement_retention"); err != nil {
		return s, err
	}
	s.Period, s.ledger, s.rides = period, b.Store.Ledger, rides{}
	for side, ledger := range b.Ledgers {
		next := s.kept.Ledgers[side].Next
		if next == 0 {
			return s, ErrNotBooked
		}
		if s.closing[side], err = blockOf(ledger.Nodes.HeaderByNumber(ctx, next-1)); err != nil {
			return s, err
		}
		s.To = time.Unix(min(s.To.Unix(), int64(s.closing[side].Time)), 0).UTC()
	}
	if s.To.Before(s.From) {
		return s, fmt.Errorf("%w: its final blocks reach to %s", ErrNotBooked, s.To.Format(time.RFC3339))
	}
	for side, ledger := range b.Ledgers {
		if s.closing[side], err = ledger.blockBefore(ctx, s.To, s.closing[side]); err != nil {
			return s, err
		}
		if s.opening[side], err = ledger.blockBefore(ctx, s.From, s.closing[side]); err != nil {
			return s, err
		}
	}
	s.batches, err = b.Store.BatchesAround(ctx, s.Period)
	return s, err
}

func checkKept(period transfer.Period, from time.Time, what, setting string) error {
	if !period.From.Before(from) {
		return nil
	}
	first := from.Add(time.Second - 1).Truncate(time.Second)
	return fmt.Errorf("%w: by its %s, it has all %s only from %s on", ErrPruned, setting, what, first.Format(time.RFC3339))
}

// checkStillKept fails if pruning has overtaken the span while it was read.
func (b *Books) checkStillKept(ctx context.Context, s *span) error {
	kept, err := b.Store.Books(ctx)
	if err != nil {
		return err
	}
	return checkKept(s.Period, kept.EntriesFrom, "sums", "statement_retention")
}

// has reports whether a payment was on its way at any time in the span. If its end is stamped before its sending, both count with the sending.
func (s *span) has(m store.Movement) bool {
	hasEndedBefore := s.wasSentEarlier(m) && m.Status.Ended() && m.EndedIn <= s.opening[m.EndsOn()].Number
	return m.SentIn <= s.closing[m.Queue.Source()].Number && !hasEndedBefore
}

func (s *span) hasSent(m store.Movement) bool { return s.has(m) && !s.wasSentEarlier(m) }

func (s *span) wasSentEarlier(m store.Movement) bool {
	return m.SentIn <= s.opening[m.Queue.Source()].Number
}

var outcomes = map[payments.Status]payments.Outcome{
	payments.Sent: payments.InFlight, payments.Owed: payments.StillOwed, payments.Succeeded: payments.WasDelivered,
	payments.Refunded: payments.WasRefunded, payments.Voided: payments.WasVoided,
}

func (s *span) outcomeOf(m store.Movement) payments.Outcome {
	if m.EndedIn > s.closing[m.EndsOn()].Number {
		return payments.InFlight
	}
	return outcomes[m.Status]
}

func kindOf(m store.Movement) payments.Kind {
	if m.Queue == store.Deposits && m.IsToTreasury {
		return payments.Refill
	}
	return [...]payments.Kind{
		store.Deposits: payments.Deposit, store.Burns: payments.Payout, store.Instant: payments.InstantPayment,
		store.SponsoredDeposits: payments.SponsoredDeposit, store.SponsoredBurns: payments.SponsoredPayout,
	}[m.Queue]
}

// eachEntry calls take with the entries of the span's batches, and finds its rides.
func (b *Books) eachEntry(ctx context.Context, s *span, take func(store.Entry)) error {
	for batches := range slices.Chunk(s.batches, rowsAtOnce) {
		entries, err := b.Store.Entries(ctx, batches)
		if err != nil {
			return err
		}
		for _, e := range entries {
			if take(e); s.hasSent(e.Movement) {
				s.rides.board(e, b.shows(e.Account))
			}
		}
	}
	return nil
}

// eachCost calls take with each of a ledger's transactions in the span, in order.
func (b *Books) eachCost(ctx context.Context, s *span, side protocol.Side, take func([]store.Cost) error) error {
	for first, last := s.opening[side].Number+1, s.closing[side].Number; first <= last; first += rowsAtOnce {
		costs, err := b.Store.Costs(ctx, side, first, min(first+rowsAtOnce-1, last))
		if err == nil {
			err = take(costs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lossLasts is how long after a recovery a lost payment can still move: an order can be paid until it expires, and its deposit then be minted.
const lossLasts = store.MaxOrderLife + protocol.MaxLifetime

// missing says what the books may lack of the span.
func (b *Books) missing(ctx context.Context, s *span) (notes []string, _ error) {
	if s.From.Before(s.kept.UpgradedAt) {
		notes = append(notes, fmt.Sprintf("Payments that ended before the gateway's upgrade, at %s, may be missing.", s.kept.UpgradedAt.Format(time.RFC3339)))
	}
	for _, side := range protocol.Sides {
		booked, first, last := s.kept.Ledgers[side], s.opening[side].Number+1, s.closing[side].Number
		if first < booked.First {
			notes = append(notes, fmt.Sprintf("The books begin at %s block %d. Transactions before that are missing, and so may payments be.", b.Deployment.Name(side), booked.First))
		}
		for _, gap := range booked.Gaps {
			if gap.First > last {
				continue
			}
			cut, err := b.Ledgers[side].Nodes.HeaderByNumber(ctx, min(gap.Last, last))
			if err != nil {
				return nil, err
			}
			if s.From.Before(time.Unix(int64(cut.Time), 0).Add(lossLasts)) {
				notes = append(notes, fmt.Sprintf("The database lost data, so this statement is incomplete. "+
					"Payments that were sent in %s blocks %d to %d, or soon after, are missing unless they were requested again.", b.Deployment.Name(side), gap.First, gap.Last))
			}
		}
		if slices.ContainsFunc(booked.Forks, func(fork store.Gap) bool { return first <= fork.Last && fork.First <= last }) {
			notes = append(notes, fmt.Sprintf("This statement is incomplete, because a reorg was deeper than a lane waits. "+
				"It may count transactions that %s no longer has.", b.Deployment.Name(side)))
		}
	}
	return notes, nil
}
