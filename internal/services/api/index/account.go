package index

import (
	"cmp"
	"database/sql"
	"errors"
	"math/big"
	"slices"
	"sort"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// ErrTooMuch means that a statement would take more than its share of the index.
var ErrTooMuch = errors.New("the period has too many transfers for one statement")

const (
	// statementEffort bounds a statement's work, to a few seconds. It counts one for a small row, and more for a run and for a query.
	statementEffort, runEffort, queryEffort = 800_000, 4, 8
	// runsPerJoin bounds the entries that a statement holds in memory.
	runsPerJoin = 256
)

// Statement sums an account's transfers. It leaves the balances and as_of to the caller. The error is ErrPruned if the period
// begins before the Horizon.
func (s *Snapshot) Statement(account common.Address, asked transfer.Period) (*transfer.Statement, error) {
	a := accountant{Snapshot: s, account: account, period: periodOf(asked)}
	if a.from < s.Horizon.Time {
		return nil, ErrPruned
	}
	a.result = &transfer.Statement{Account: account, Route: s.store.route.Name, From: asked.From, To: asked.To, Final: true}
	a.result.Ashgrove.Ledger, a.result.Brindle.Ledger = s.store.route.Home, s.store.route.Name
	for _, step := range []func() error{a.prepare, a.findEnd, a.addTransfers, a.addCredits, a.addRewound, a.addRewoundRefunds, a.addDebts, a.judge} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return a.result, nil
}

// accountant makes one statement.
type accountant struct {
	*Snapshot
	period
	account common.Address
	spent   int
	shares  ratios
	fees    [2]tariffs
	// end follows every transfer that touches the period.
	end mark
	// lastFilled is a time before which the deposits of the period's fills were made, or zero.
	lastFilled uint64

	sums   sums
	wei    [2]big.Int
	result *transfer.Statement
}

func (a *accountant) prepare() (err error) {
	a.shares, err = a.allRatios()
	for side := 0; err == nil && side < len(a.fees); side++ {
		a.fees[side], err = a.tariffsOf(protocol.Side(side))
	}
	return err
}

var selectLastFill = prepare("SELECT " + fillColumns + " FROM @fills WHERE pos < $1 AND time < $2 ORDER BY pos DESC LIMIT 1")

// findEnd goes by the lanes' numbers, because a delivery can be stamped any time before its entry.
func (a *accountant) findEnd() error {
	_, next, err := a.Around(protocol.Brindle, a.to)
	fills, unread := a.fills(selectLastFill, PosOf(protocol.Brindle, next.Number+1), int64(a.to))
	if err := cmp.Or(err, unread); err != nil {
		return err
	} else if len(fills) > 0 {
		a.lastFilled = fills[0].Time + maxFillLead
	}
	a.end.time = max(a.to, a.lastFilled)
	for _, source := range protocol.Sides {
		for lane, outbox := range a.Tips[source].Totals.Outbox {
			taken, err := a.takenBefore(source.Other(), lane, a.to)
			if err != nil {
				return err
			}
			last, err := a.sent(source, lane, min(taken, outbox.Count))
			diverged, fitErr := a.hasDiverged(source, lane)
			if diverged && (taken > outbox.Count || last != nil && !a.isConfirmed(last)) {
				fitErr = a.checkLag(source, lane)
			}
			if err := cmp.Or(err, fitErr); err != nil {
				return err
			}
			if last != nil {
				a.end.time = max(a.end.time, last.Time+1)
			}
		}
	}
	return nil
}

// takenBefore counts the entries of a lane whose deliveries are stamped before a time, which must be after the Horizon.
func (s *Snapshot) takenBefore(inbox protocol.Side, lane int, unix uint64) (_ uint64, err error) {
	count := sort.Search(int(s.Tips[inbox].Totals.Inbox[lane].Count), func(before int) bool {
		next, failure := s.consumed(inbox, lane, uint64(before)+1)
		err = cmp.Or(err, failure)
		return next != nil && next.Time >= unix
	})
	return uint64(count), err
}

func (a *accountant) spend(effort int) error {
	if a.spent += effort; a.spent+a.queries*queryEffort > statementEffort {
		return ErrTooMuch
	}
	return nil
}

// price charges for the transfers of a side that have been added since it was last called.
func (a *accountant) price(side protocol.Side, by tariff) {
	for lane, count := range a.sums[side].sentInLane {
		if by.Gwei == nil {
			a.result.Book(side).Unpriced += count
		} else if count > 0 {
			fee := bridge.FeeInWei(by.Gwei[lane], by.Mark)
			a.wei[side].Add(&a.wei[side], fee.Mul(fee, new(big.Int).SetUint64(count)))
		}
	}
	clear(a.sums[side].sentInLane[:])
}

// stretch is the runs after one mark, up to another.
type stretch struct{ after, last mark }

func (a *accountant) addTransfers() error {
	unread, err := a.addTallies()
	for i := 0; err == nil && i < len(unread); i++ {
		err = errors.Join(a.addRuns(unread[i], From(a.account)[0], a.sums.addSent), a.addRuns(unread[i], To(a.account)[0], a.sums.addIncoming),
			a.addRuns(unread[i], returningTo(a.account), a.sums.addReturning))
	}
	for _, side := range protocol.Sides {
		book := a.result.Book(side)
		book.Flows, book.FeesWei = a.sums[side].Flows, a.wei[side].String()
	}
	return err
}

var selectSheets = prepare("SELECT " + sheetColumns + `, (SELECT t.body FROM @tallies t WHERE t.sheet = s.id AND t.account = $1)
	FROM @sheets s WHERE id > $2 ORDER BY id LIMIT $3`)

// addTallies goes over the sheets whose transfers can touch the period. It returns what no tally stands for.
func (a *accountant) addTallies() (unread []stretch, _ error) {
	const sheetsPerQuery = 256
	leave := func(s stretch) {
		if s.last = slices.MinFunc([]mark{s.last, a.end}, mark.compare); s.after.compare(s.last) >= 0 {
			return
		}
		if len(unread) > 0 && unread[len(unread)-1].last == s.after {
			s.after, unread = unread[len(unread)-1].after, unread[:len(unread)-1]
		}
		unread = append(unread, s)
	}
	newest, err := a.lastSheet()
	var s sheet
	if err == nil {
		_, err = a.scan(selectLastOldSheet, []any{int64(a.from)}, &s.id)
	}
	for err == nil && s.id < newest.id && s.last.compare(a.end) < 0 {
		var tally sql.RawBytes
		err = a.each(selectSheets, []any{a.account[:], s.id, sheetsPerQuery}, func(rows *sql.Rows) error {
			if err := errors.Join(rows.Scan(append(s.fields(), &tally)...), a.spend(1)); err != nil {
				return err
			}
			isAdded, err := a.addTally(&s, tally)
			if !isAdded {
				leave(stretch{s.after, s.last})
			}
			return err
		})
	}
	leave(stretch{newest.last, a.end})
	return unread, err
}

// addTally reports whether a sheet has a tally that stands for its runs. That takes one that lies wholly outside the period, or
// wholly within it and under the same fees.
func (a *accountant) addTally(s *sheet, packed []byte) (bool, error) {
	r := unpacker{rest: packed}
	changes := func(t tariff) bool { return t.Time != 0 && s.after.time <= t.Time && t.Time <= s.last.time }
	switch began, ended := r.number(), r.number(); {
	case len(packed) == 0:
		return false, nil
	case ended < a.from || began >= a.to:
		return true, nil
	case began < a.from || ended >= a.to || slices.ContainsFunc(a.fees[0], changes) || slices.ContainsFunc(a.fees[1], changes):
		return false, nil
	}
	err := a.sums.addPacked(&r)
	for _, side := range protocol.Sides {
		a.price(side, a.fees[side].last(func(t tariff) bool { return t.Time <= s.after.time }))
	}
	return true, err
}

// addRuns adds the account's transfers in a stretch, one by one.
func (a *accountant) addRuns(within stretch, list listing, add func(*journey, period, ratios)) error {
	var runs []posting
	join := func() error {
		sent, err := a.postedEntries(runs, list.selects)
		if err != nil {
			return err
		}
		journeys, err := a.follow(sent)
		for i := range journeys {
			j := &journeys[i]
			add(j, a.period, a.shares)
			a.price(j.Pos.Side(), a.fees[j.Pos.Side()].at(j.Pos))
		}
		runs, err = runs[:0], errors.Join(err, a.spend(len(runs)*runEffort))
		return err
	}
	var last posting
	err := a.search(list.key, within.last.time, within.last.pos, func(p posting) (bool, error) {
		if isWithin := p.mark().compare(within.after) > 0; !isWithin || p.isOfRun(last) {
			return isWithin, nil
		}
		if last, runs = p, append(runs, p); len(runs) < runsPerJoin {
			return true, nil
		}
		return true, join()
	})
	return errors.Join(err, join())
}

var selectSentRuns = prepare(selectRuns(sentTable) + "pos IN ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16)")

// postedEntries reads the runs of the table sent that some postings lead to.
func (t *session) postedEntries(runs []posting, keep func(*entry) bool) (kept []*entry, _ error) {
	var keys [16]any
	for some := range slices.Chunk(runs, len(keys)) {
		for i := range keys {
			keys[i] = int64(some[i%len(some)].pos)
		}
		entries, err := t.entries(selectSentRuns, func(e *entry) bool {
			return keep(e) && slices.ContainsFunc(some, posting{time: e.Time, pos: e.run.pos}.isOfRun)
		}, keys[:]...)
		if kept = append(kept, entries...); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

var selectRewoundTo = prepare("SELECT tx, amount, outcome FROM @rewound WHERE recipient = $1 AND NOT diverted")

// addRewound adds the deliveries that no transfer claims any longer.
func (a *accountant) addRewound() error {
	paid := map[common.Hash]transfer.Total{}
	err := a.each(selectRewoundTo, []any{a.account[:]}, func(rows *sql.Rows) error {
		var one Consumed
		err := rows.Scan(&one.Tx, &one.Amount, &one.Outcome)
		if total := paid[one.Tx]; one.Outcome == protocol.Credited {
			paid[one.Tx] = transfer.Total{Count: total.Count + 1, Amount: total.Amount + one.Amount}
		}
		return errors.Join(err, a.spend(1))
	})
	for tx := range paid {
		facts, err := a.loggedBy(selectLogged, tx, 0, 1)
		if err := errors.Join(err, a.spend(runEffort)); err != nil {
			return err
		}
		if len(facts) > 0 && a.has(facts[0].Time) {
			book := a.result.Book(facts[0].Pos.Side())
			book.Rewound.Add(paid[tx])
			book.Loss += a.shares.loss(paid[tx].Amount, facts[0].Pos)
		}
	}
	return err
}

var selectRewoundFrom = prepare("SELECT lane, refund, outcome FROM @rewound WHERE sender = $1")

// addRewoundRefunds adds the refunds that such deliveries had sent back.
func (a *accountant) addRewoundRefunds() error {
	rewound, err := selectAll(a.session, selectRewoundFrom, func(rows *sql.Rows) (id transfer.ID, _ error) {
		var outcome protocol.Outcome
		err := errors.Join(rows.Scan(&id.Lane, &id.Number, &outcome), a.spend(1))
		if !outcome.Skipped() {
			id.Number = 0
		}
		return id, err
	}, a.account[:])
	for _, id := range rewound {
		if id.Number == 0 || a.isRewound(protocol.Ashgrove, id.Lane, id.Number) {
			continue
		}
		refund, err := a.consumed(protocol.Ashgrove, id.Lane, id.Number)
		if err := errors.Join(err, a.spend(runEffort)); err != nil {
			return err
		}
		if refund != nil && refund.Kind == protocol.Refund && refund.Recipient == a.account && refund.Outcome == protocol.Credited && a.has(refund.Time) {
			a.result.Ashgrove.Rewound.Add(transfer.Total{Count: 1, Amount: refund.Amount})
			a.result.Ashgrove.Loss += a.shares.loss(refund.Amount, refund.Pos)
		}
	}
	return err
}

// judge says whether the figures can still change, and what they leave out.
func (a *accountant) judge() error {
	isHeld := false
	for _, side := range protocol.Sides {
		end := a.to
		if side == protocol.Ashgrove {
			end = max(end, a.lastFilled)
		}
		_, next, err := a.Around(side, end)
		if err != nil {
			return err
		}
		a.result.Final = a.result.Final && next.Time >= end && next.Number <= a.Tips[side].finalBlock(protocol.Lanes-1)
		for lane, cursor := range a.Tips[side.Other()].Totals.Inbox {
			fits, err := a.isConfirmedPrefix(side, lane, cursor.Position)
			lags, lagErr := a.mayLag(side, lane) // findEnd has shown that such lag changes no figure.
			if err := cmp.Or(err, lagErr); err != nil {
				return err
			}
			isHeld = isHeld || (!fits && !lags)
		}
	}
	if isHeld {
		a.result.Final = false
		a.result.Notes = append(a.result.Notes, "The ledgers disagree about a lane. Until they agree or are repaired, "+
			"a delivery that matches no transfer counts as outside the bridge.")
	}
	if a.isTakeover {
		a.result.Notes = append(a.result.Notes, "Transfers over version 1 of the bridge count as outside it, and its debts show only when they are paid.")
		if a.fees[protocol.Ashgrove].wereMigratedAfter(a.from) {
			a.result.Notes = append(a.result.Notes, "Payments of those debts from before this index was migrated count as outside it too, until the index is rebuilt.")
		}
	}
	return nil
}

var selectBlockFrom = prepare("SELECT pos, hash, time FROM @blocks WHERE pos >= $1 AND pos < $2 ORDER BY pos LIMIT 1")

// Around returns the nearest blocks that the index knows before a time and from it on. The first is zero if it knows none,
// and the second is the tip if it knows none.
func (s *Snapshot) Around(side protocol.Side, unix uint64) (low, high transfer.Block, _ error) {
	history := s.histories[side]
	blockOf := func(m *Summary) transfer.Block { return transfer.Block{Number: m.Number, Hash: m.Hash, Time: m.Time} }
	earlier := sort.Search(len(history), func(i int) bool { return history[i].Time >= unix })
	if high = blockOf(history[min(earlier, len(history)-1)]); earlier > 0 {
		low = blockOf(history[earlier-1])
	}
	for end := high.Number; low.Number+1 < end; { // The index has no block from end up to high.
		var pos Pos
		var next transfer.Block
		middle := low.Number + (end-low.Number)/2
		isFound, err := s.scan(selectBlockFrom, []any{PosOf(side, middle), PosOf(side, end)}, &pos, &next.Hash, &next.Time)
		switch next.Number = pos.Block(); {
		case err != nil:
			return low, high, err
		case !isFound:
			end = middle
		case next.Time < unix:
			low = next
		default:
			high, end = next, middle
		}
	}
	return low, high, nil
}
