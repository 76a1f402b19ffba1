package store

import (
	"cmp"
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
)

// foundAtOnce is how many found payments one commit of Prune deletes.
const foundAtOnce = 2_000

// Likeness is all that a ledger shows of which request a payment of the treasury was for.
type Likeness struct {
	Route     Route
	Tag       client.Tag
	Recipient common.Address
	Amount    protocol.Amount
	Text      common.Hash // the Ref of its ledger reference, if it has one
}

// Found is a payment that a recovery found in a final block, and whose request the database lacks or takes to be unsent.
type Found struct {
	Likeness
	Ref   common.Hash
	Block uint64
}

func likenessFormat(c *coder, l *Likeness) {
	number(c, &l.Route)
	c.array(l.Tag[:])
	c.array(l.Recipient[:])
	number(c, &l.Amount)
	c.array(l.Text[:])
}

func foundFormat(c *coder, f *Found) {
	likenessFormat(c, &f.Likeness)
	c.array(f.Ref[:])
	number(c, &f.Block)
}

func (p Payment) likeness() Likeness {
	l := Likeness{Route: p.Route, Tag: p.ID.Tag(), Recipient: p.Request.Recipient, Amount: p.Request.Amount}
	if p.Request.LedgerReference != "" {
		l.Text = client.Text(p.Request.LedgerReference).Ref()
	}
	return l
}

func (l Likeness) short() int64 { return shortOfText(string(encode(likenessFormat, &l))) }

// addFound passes over what it has already.
func (t *session) addFound(found []Found) {
	t.insert("gateway_found", mapped(found, func(f Found) row {
		return row{[]int64{f.short(), shortOfText(string(f.Ref[:]))}, encode(foundFormat, &f)}
	}), "ON CONFLICT DO NOTHING")
}

// lookalikes returns the found payments that are like any of some payments. It makes no query if there are none at all.
func lookalikes[P interface{ likeness() Likeness }](t *session, of ...P) (found map[Likeness][]Found, err error) {
	if t.state.FoundAt != 0 {
		found = map[Likeness][]Found{}
		err = t.each(func(rows scanner) error {
			var f Found
			var body []byte
			if err := rows.Scan(&body); err != nil {
				return err
			}
			err := decode(foundFormat, body, &f)
			found[f.Likeness] = append(found[f.Likeness], f)
			return err
		}, "SELECT body FROM gateway_found WHERE likeness = ANY($1)", mapped(of, func(p P) int64 { return p.likeness().short() }))
	}
	return found, err
}

// AreFound returns the keys of those of some payments that a recovery has found to be made.
func (s *Store) AreFound(ctx context.Context, shown []payments.Payment) (map[string]bool, error) {
	ids := mapped(shown, func(p payments.Payment) int64 { id := IDOf(p.IdempotencyKey); return short(id[:]) })
	return reading(ctx, s, func(t *session) (map[string]bool, error) {
		stored, err := t.selectPayments("id = ANY($1)", ids)
		if err != nil {
			return nil, err
		}
		made, err := lookalikes(t, stored...)
		isFound := map[string]bool{}
		for _, p := range stored {
			isFound[p.Key] = len(made[p.likeness()]) > 0
		}
		return isFound, err
	})
}

// Adopt seals those of some queued payments that a recovery has found to be made already, and returns the rest.
// Each found payment serves once. The batches need only be followed, and each has the payments of one block.
//
// SECURITY: whatever Queued returns must pass through it before it is judged or sealed.
func (term *Term) Adopt(ctx context.Context, queued []Payment) (sealed []Batch, rest []Payment, _ error) {
	if !term.hasFound.Load() {
		return nil, queued, nil
	}
	found, err := reading(ctx, term.store, func(t *session) (map[Likeness][]Found, error) { return lookalikes(t, queued...) })
	if err != nil || len(found) == 0 {
		return nil, queued, err
	}
	err = term.write(ctx, func(t *session) error {
		found, err := lookalikes(t, queued...)
		if err = cmp.Or(err, t.state.checkFresh(), term.checkHistory(t), t.loadSlots(seqsOf(queued)...)); err != nil {
			return err
		}
		sealed, rest = t.store.match(queued, found)
		for i := range sealed {
			if err := t.seal(&sealed[i]); err != nil {
				return err
			}
			t.enter(&sealed[i], undated)
		}
		t.replaceFound(found)
		return nil
	})
	return sealed, rest, err
}

// match takes out of found what it gives to a payment.
func (s *Store) match(queued []Payment, found map[Likeness][]Found) (batches []Batch, rest []Payment) {
	for _, p := range queued {
		alike := found[p.likeness()]
		if len(alike) == 0 {
			rest = append(rest, p)
			continue
		}
		f := alike[0]
		found[f.Likeness] = alike[1:]
		i := slices.IndexFunc(batches, func(b Batch) bool { return b.Route == f.Route && b.After == f.Block-1 })
		if i < 0 {
			i, batches = len(batches), append(batches, Batch{Route: f.Route, After: f.Block - 1, IsCarried: true})
		}
		member := Member{Seq: p.Seq, Tag: f.Tag, Sender: s.treasury, Recipient: f.Recipient, Amount: f.Amount, Ref: f.Ref}
		batches[i].Members = append(batches[i].Members, member)
	}
	return batches, rest
}

func (t *session) replaceFound(left map[Likeness][]Found) {
	var keys []int64
	var kept []Found
	for likeness, alike := range left {
		keys, kept = append(keys, likeness.short()), append(kept, alike...)
	}
	t.exec("DELETE FROM gateway_found WHERE likeness = ANY($1)", keys)
	t.addFound(kept)
}

// pruneFound keeps what a recovery found for as long as a payment that ended at that time.
//
// SECURITY: a request that came within that time may still be queued, behind a pause or an outage, and has yet to pass Adopt.
func (t *session) pruneFound(before int64) (bool, error) {
	if t.state.FoundAt == 0 || t.state.FoundAt >= before || t.state.Stale != "" {
		return false, nil
	}
	if isWaiting, err := t.hasQueuedFrom(t.state.FoundAt + t.now - before); err != nil || isWaiting {
		return false, err
	}
	keys, err := column[int64](t, "SELECT likeness FROM gateway_found ORDER BY likeness LIMIT $1", foundAtOnce)
	if err != nil {
		return false, err
	}
	if len(keys) == 0 {
		t.state.FoundAt = 0
		return false, nil
	}
	t.exec("DELETE FROM gateway_found WHERE likeness = ANY($1)", keys)
	return true, nil
}

// hasQueuedFrom reports whether a page that was begun by some time has a queued or deferred payment.
func (t *session) hasQueuedFrom(latest int64) (bool, error) {
	// "+ 0" keeps the planner to the small indexes.
	pages, err := column[int64](t, `SELECT number FROM gateway_pages WHERE queues <> 0 AND created + 0 <= $1 UNION ALL
		SELECT number FROM gateway_verdicts JOIN gateway_pages ON number = seq / $2 WHERE due <> 0 AND created + 0 <= $1 LIMIT 1`, latest, pageSize)
	return len(pages) > 0, err
}
