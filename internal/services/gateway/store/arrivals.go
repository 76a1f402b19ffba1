package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"trestle.example/trestle/internal/services/gateway/payment"
)

// Accept takes no lock, so it can give a payment neither a Seq nor a slot. It stores a group of payments as one arrival.
// Every write that holds the route's lock begins by taking some arrivals into the queue.

// arrivalsMigration adds the arrivals, and a hold on each claim that one of them has. No index has an arrival yet, so
// gateway_announced has a second record of each, with the postings of its keys.
//
// On PostgreSQL an arrival's number is its transaction's. Every one below the state's column arrivals has ended and been taken in,
// so no reader passes their dead rows, however long a backup keeps those.
var arrivalsMigration = migration{
	statements: `
CREATE TABLE gateway_arrivals (number BIGINT, token BIGINT, created BIGINT NOT NULL, queues BIGINT NOT NULL, body BYTEA NOT NULL, PRIMARY KEY (number, token));
CREATE TABLE gateway_announced (number BIGINT, token BIGINT, body BYTEA NOT NULL, PRIMARY KEY (number, token));
CREATE TABLE gateway_holds (claim BIGINT PRIMARY KEY, body BYTEA NOT NULL);
ALTER TABLE gateway_state ADD COLUMN arrivals BIGINT NOT NULL DEFAULT 0`,
	postgresOnly: `
ALTER TABLE gateway_arrivals ALTER body SET STORAGE EXTERNAL;
ALTER TABLE gateway_arrivals SET (vacuum_truncate = false, toast.vacuum_truncate = false);
ALTER TABLE gateway_announced ALTER body SET STORAGE EXTERNAL;
ALTER TABLE gateway_announced SET (vacuum_truncate = false, toast.vacuum_truncate = false);
ALTER TABLE gateway_holds SET (vacuum_truncate = false)`,
}

const (
	isPending       = "number >= (SELECT arrivals FROM gateway_state ORDER BY version DESC LIMIT 1)"
	pendingArrivals = "gateway_arrivals WHERE " + isPending
	// ofRefusals is the bit of an arrival's queues that stands for refused keys.
	ofRefusals = 1 << len(Queues)
	ofAnything = -1
)

// arrival is what one commit of Accept has left for the queue.
type arrival struct {
	number, created int64
	// token tells it from the others that are pending. Its payments' spares have it too.
	token     uint32
	newcomers []newcomer
	refused   []unnotedRefusal
}

// newcomer is a payment without a Seq. If it repeats a lost request, it is to be given the fate of its note.
type newcomer struct {
	Payment
	was payment.Fate
}

func arrivalFormat(c *coder, a *arrival) {
	list(c, &a.newcomers, func(n *newcomer) {
		paymentFormat(c, &n.Payment)
		number(c, &n.was)
	})
	list(c, &a.refused, func(r *unnotedRefusal) {
		noteFormat(c, &r.note)
		number(c, &r.amount)
	})
}

func (a *arrival) date() {
	for i := range a.newcomers {
		a.newcomers[i].Created = timeOf(a.created + int64(i))
	}
}

// saveArrival has the database date it, unless it has its trueTime. That comes last in a commit, so that arrivals become visible almost in the order of their times.
func (t *session) saveArrival(a *arrival) {
	var queues int64
	for i := range a.newcomers {
		queues |= 1 << a.newcomers[i].Queue
	}
	if len(a.refused) > 0 {
		queues |= ofRefusals
	}
	if queues == 0 {
		return
	}
	// A dump can be loaded into a server that has had fewer transactions.
	number := "greatest(txid_current(), (SELECT arrivals FROM gateway_state ORDER BY version DESC LIMIT 1))"
	if !t.store.db.IsPostgres {
		number = "(SELECT coalesce(max(number), 0) + 1 FROM gateway_arrivals)"
	}
	t.exec("INSERT INTO gateway_announced VALUES ("+number+", $1, $2)", int64(a.token), blockRow(0, sortPostings(a.keys())).body)
	t.queue(func(row scanner) error { return row.Scan(&a.created) },
		"INSERT INTO gateway_arrivals VALUES ("+number+", $1, coalesce(nullif(CAST($4 AS BIGINT), 0), "+t.store.clock()+"), $2, $3) RETURNING created",
		int64(a.token), queues, encodeRow(arrivalFormat, a), a.created)
}

func (t *session) queueArrivals(found *[]arrival, from string, args ...any) {
	t.queue(func(rows scanner) error {
		var a arrival
		var body []byte
		if err := rows.Scan(&a.number, &a.token, &a.created, &body); err != nil {
			return err
		}
		err := decode(arrivalFormat, body, &a)
		a.date()
		*found = append(*found, a)
		return err
	}, "SELECT number, token, created, body"+from, args...)
}

// newcomers returns the payments of the pending arrivals that have some tokens.
func (t *session) newcomers(tokens []int64) (all []newcomer, _ error) {
	if len(tokens) == 0 {
		return nil, nil
	}
	var found []arrival
	t.queueArrivals(&found, " FROM "+pendingArrivals+" AND token + 0 = ANY($1) ORDER BY number", tokens)
	err := t.flush()
	for _, a := range found {
		all = append(all, a.newcomers...)
	}
	for i := range all {
		all[i].ID = IDIn(all[i].Account, all[i].Key)
	}
	return all, err
}

// pending is the arrivals that a transaction finds.
type pending struct {
	// first are those of one step.
	first []arrival
	// announced is read first, so each is among all.
	announced, all map[arrivalKey]bool
}

type arrivalKey struct{ number, token int64 }

var firstArrivals = oneStep(pendingArrivals, "number, token")

func (t *session) queueFirstArrivals(found *pending) {
	t.queueArrivals(&found.first, firstArrivals)
	found.all = t.queueArrivalKeys(pendingArrivals)
}

func (t *session) queueArrivalKeys(tableWhere string) map[arrivalKey]bool {
	found := map[arrivalKey]bool{}
	t.queue(func(rows scanner) error {
		var key arrivalKey
		err := rows.Scan(&key.number, &key.token)
		found[key] = true
		return err
	}, "SELECT number, token FROM "+tableWhere)
	return found
}

// left returns the numbers of those that are not among the first, in order.
func (p pending) left() []int64 {
	left := maps.Clone(p.all)
	for _, a := range p.first {
		delete(left, arrivalKey{a.number, int64(a.token)})
	}
	return slices.Sorted(slices.Values(mapped(slices.Collect(maps.Keys(left)), func(key arrivalKey) int64 { return key.number })))
}

// check fails if one that is announced is missing.
func (p pending) check() error {
	isStored := map[int64]bool{}
	for key := range p.all {
		isStored[key.token] = true
	}
	for key := range p.announced {
		if !isStored[key.token] {
			return errArrivalMissing
		}
	}
	return nil
}

var errArrivalMissing = fmt.Errorf("%w: some payments that were acknowledged are missing", errCorrupt)

// queuePending asks for what takeIn needs, which includes the page that the payments will join.
func (t *session) queuePending(found *pending) {
	found.announced = t.queueArrivalKeys("gateway_announced WHERE " + isPending)
	t.queueFirstArrivals(found)
	t.queuePages(new([]*page), "number >= 0 AND EXISTS (SELECT 1 FROM "+pendingArrivals+") ORDER BY number DESC LIMIT 1")
}

// takeIn moves the first arrivals into the queue.
func (t *session) takeIn(found pending) error {
	if err := found.check(); err != nil && t.state.Stale == "" {
		return err
	}
	if t.leftPending = found.left(); len(t.leftPending) > 0 {
		t.oldestRunning = min(t.oldestRunning, t.leftPending[0])
	}
	arrivals := found.first
	if len(arrivals) == 0 {
		return nil
	}
	var rows []row
	var holds []int64
	var recalled []*newcomer
	for _, a := range arrivals {
		t.state.noteArrival(&a)
		t.askToNoteRefusals(a.refused)
		for i := range a.newcomers {
			n := &a.newcomers[i]
			n.ID = IDIn(n.Account, n.Key)
			own := t.store.claimOf(n.Payment)
			rows, holds = append(rows, t.enqueue(&n.Payment, own)), append(holds, mapped(own.contested(n.Queue), claim.short)...)
			if n.was != payment.WasAccepted {
				recalled = append(recalled, n)
			}
		}
		t.posted[records] = append(t.posted[records], a.keys()...)
		t.exec("DELETE FROM gateway_arrivals WHERE number = $1 AND token = $2", a.number, int64(a.token))
		t.exec("DELETE FROM gateway_announced WHERE number = $1 AND token = $2", a.number, int64(a.token))
	}
	t.insert("gateway_payments", rows, "")
	t.dropHolds(holds)
	for _, n := range recalled {
		if err := t.restore(n.Payment, n.was); err != nil {
			return err
		}
	}
	return nil
}

// noteArrival asks for a link of the Witness after it.
func (s *state) noteArrival(a *arrival) {
	if len(a.refused) > 0 || slices.ContainsFunc(a.newcomers, func(n newcomer) bool { return !n.IsRefill }) {
		s.Unwitnessed.note(a.created)
	}
}

func (t *session) enqueue(p *Payment, own claim) row {
	p.Seq, p.entry = t.state.Newest.Seq+1, entry{lag: t.lagOf(p.Created.UnixMicro()), stamp: uint64(uint32(t.now))}
	t.state.Newest = p.mark()
	if left := &t.state.Unnoted; p.Request.Order != nil {
		left.First, left.Last = cmp.Or(left.First, p.Seq), p.Seq
	}
	if p.Account != "" && t.state.AccountsAfter == nil {
		t.state.AccountsAfter = new(t.state.LastEvent)
	}
	t.setSlot(p.Seq, slot{stage: queued, queue: p.Queue, isRefill: p.IsRefill, amount: p.amount(), account: accountMark(p.Account)})
	t.postRequest(p)
	return row{[]int64{p.Seq, short(p.ID[:]), own.short(), shortOfText(p.Request.Reference), p.mark().Created}, encodeRow(paymentFormat, p)}
}

// entry says how a payment entered the queue.
type entry struct {
	// lag is added to its time in the column created, so that the column rises with the Seq.
	lag int64
	// stamp comes from the time of the write that gave it its Seq. After a crash, arrivals can be taken in again in another order.
	stamp uint64
}

func (p Payment) mark() mark { return mark{p.Seq, p.Created.UnixMicro() + p.lag, p.stamp} }

// catchUp takes in the arrivals that were acknowledged before the call.
func (s *Store) catchUp(ctx context.Context) error {
	return s.write(ctx, func(*session) error { return nil })
}

// readCaughtUp is read, after a call of catchUp if some queues have arrivals.
func (s *Store) readCaughtUp(ctx context.Context, queues int64, catchUp func(context.Context) error, do func(*session) error) error {
	var isBehind bool
	err := s.readAfter(ctx, func(t *session) {
		t.queue(func(scanner) error { isBehind = true; return nil }, "SELECT 1 FROM "+pendingArrivals+" AND queues & $1 <> 0 LIMIT 1", queues)
	}, func(t *session) error {
		if isBehind {
			return nil
		}
		return do(t)
	})
	if err != nil || !isBehind {
		return err
	}
	if err := catchUp(ctx); err != nil {
		return err
	}
	return s.read(ctx, do)
}
