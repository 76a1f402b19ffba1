package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	reads "trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/protocol"
)

// Likeness is all that a ledger shows of which request a payment of the treasury was for.
type Likeness struct {
	Queue     Queue
	Tag       reads.Tag
	Tail      reads.Tag // or zero, if the payment was accepted under schema 1 or 2
	Recipient common.Address
	Amount    protocol.Amount
	Text      common.Hash // the Ref of its ledger reference, if it has one
	LastChain uint64      // of an onward payment
}

// Found is a payment that a recovery found in a final block, and whose request the database lacks or takes to be unsent.
type Found struct {
	Likeness
	Ref   common.Hash
	Block uint64
}

// InstantMark begins the series of the deposits that were asked for as instant payments. No other series of the treasury has that character.
const InstantMark = '0'

func wasInstant(ref common.Hash) bool {
	series, _, isNumbered := protocol.SplitRef(ref)
	return isNumbered && series[0] == InstantMark
}

// sentIn is the queue whose batch has made it, which may not be that of its request.
func (f Found) sentIn() Queue {
	if f.Queue == Instant && wasInstant(f.Ref) {
		return Deposits
	}
	return f.Queue
}

// FoundOf returns a payment of the treasury's chain on a ledger as a Found.
func FoundOf(side protocol.Side, p reads.TaggedPayment) Found {
	queue := Deposits
	if p.Instant || wasInstant(p.Ref) {
		queue = Instant
	} else if side == protocol.Brindle {
		queue = Burns
	}
	likeness := Likeness{Queue: queue, Tag: p.Tag, Tail: p.Tail, Recipient: p.To, Amount: p.Amount, LastChain: p.LastChain}
	if _, _, isNumbered := protocol.SplitRef(p.Ref); !isNumbered {
		likeness.Text = p.Ref
	}
	return Found{Likeness: likeness, Ref: p.Ref, Block: p.Block}
}

func likenessFormat(c *coder, l *Likeness) {
	hasTail, isOnward := l.Tail != reads.Tag{}, l.LastChain != 0
	if flaggedQueue(c, &l.Queue, &hasTail, &isOnward); isOnward {
		number(c, &l.LastChain)
	}
	if c.array(l.Tag[:]); hasTail {
		c.array(l.Tail[:])
	}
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
	l := Likeness{Queue: p.Queue, Tag: p.ID.Tag(), Tail: p.ID.Tail(), Recipient: p.Request.Recipient, Amount: OrderOf(p.Request).Debit(), LastChain: p.LastChain}
	if p.Request.LedgerReference != "" {
		l.Text = client.Text(p.Request.LedgerReference).Ref()
	}
	return l
}

// tagOnly is a likeness as a batch without tails shows it.
func (l Likeness) tagOnly() Likeness {
	l.Tail = reads.Tag{}
	return l
}

// short is what a found payment is indexed by.
func (l Likeness) short() int64 { return short(slices.Concat(l.Tag[:], l.Tail[:])) }

// places returns each value under which the index can have a payment with the same key. The last is that of schemas 1 and 2.
func (l Likeness) places() []int64 {
	old := l.tagOnly()
	return []int64{l.short(), old.short(), shortOfText(string(encode(likenessFormat, &old)))}
}

func (f Found) isLike(l Likeness) bool { return f.Likeness == l || f.Likeness == l.tagOnly() }

// foundByTag is some of the found payments.
type foundByTag map[reads.Tag][]Found

// find returns the found payment that has a request's key, as far as the ledger shows it. It prefers one that is like the request.
func (found foundByTag) find(l Likeness) (best Found, isFound bool) {
	for _, f := range found[l.Tag] {
		if f.isLike(l) {
			return f, true
		} else if f.Tail == l.Tail || f.Tail == (reads.Tag{}) {
			best, isFound = f, true
		}
	}
	return best, isFound
}

func (found foundByTag) has(l Likeness) bool {
	f, isFound := found.find(l)
	return isFound && f.isLike(l)
}

// recognise deals with a request whose key the database may have lost, and reports whether it is one. A retry passes every limit,
// and any other use of the key is refused.
//
// SECURITY: a tag without a tail may be another key's. Once the lost requests have had the retention to come back, it pays for none.
func (t *session) recognise(c *candidate, found foundByTag) bool {
	if len(found) == 0 {
		return false
	}
	f, isFound := found.find(c.likeness())
	switch isCertain := f.Tail != (reads.Tag{}); {
	case !isFound:
		if _, isFound = found.find(c.respelled().likeness()); isFound {
			c.Refusal = c.errRespelled()
		}
	case f.isLike(c.likeness()) && (isCertain || f.Text != common.Hash{} || t.state.RecoveredAt != 0):
		c.takeAsRetry(isCertain)
	case isCertain:
		c.Refusal = fmt.Errorf("%w, which paid %v to %v in %s block %d", ErrConflict, f.Amount, f.Recipient, t.store.route.Labels[f.sentIn().Source()], f.Block)
	default:
		c.Refusal = f.doubt(t.store.route)
	}
	return isFound
}

func (c *candidate) takeAsRetry(hasOwnID bool) {
	c.Refusal, c.isRecalled, c.HasOwnID = nil, true, hasOwnID
}

func (p Payment) errRespelled() error {
	return fmt.Errorf("%w, or for this one as %s; send it again with that spelling", ErrConflict, p.respelled().Key)
}

// doubt refuses a key that has the tag of a payment without a tail.
func (f Found) doubt(route listing) error {
	return fmt.Errorf("%w, or the gateway cannot tell it from the key that paid %v to %v in %s block %d; if that was not this payment, use another key",
		ErrConflict, f.Amount, f.Recipient, route.Labels[f.sentIn().Source()], f.Block)
}

func (p Payment) respelled() Payment {
	p.Key = Spellings(p.Key)[1]
	p.ID = IDIn(p.Account, p.Key)
	return p
}

// places is Likeness.places for both spellings of a payment's key.
func (p Payment) places() []int64 {
	return append(p.likeness().places(), p.respelled().likeness().places()...)
}

// addFound passes over what it has already.
func (t *session) addFound(table string, found []Found) {
	t.insert(table, mapped(found, func(f Found) row {
		return row{[]int64{f.short(), shortOfText(string(f.Ref[:]))}, encodeRow(foundFormat, &f)}
	}), "ON CONFLICT DO NOTHING")
}

// lookalikes returns the found payments that may have the keys of some payments. It makes no query if there are none at all.
func lookalikes[P interface{ places() []int64 }](t *session, of ...P) (foundByTag, error) {
	if t.state.FoundAt == 0 {
		return nil, nil
	}
	return t.selectFound("gateway_found", "likeness", mapped(of, P.places)...)
}

func (t *session) selectFound(table, column string, places ...[]int64) (foundByTag, error) {
	found := foundByTag{}
	return found, t.each(func(rows scanner) error {
		var f Found
		var body []byte
		if err := rows.Scan(&body); err != nil {
			return err
		}
		err := decode(foundFormat, body, &f)
		found[f.Tag] = append(found[f.Tag], f)
		return err
	}, "SELECT body FROM "+table+" WHERE "+column+" = ANY($1)", slices.Concat(places...))
}

// Finding is what a recovery has found of a payment's key.
type Finding int

// The findings.
const (
	NotFound       Finding = iota
	Made                   // The payment itself was made.
	KeyUsed                // Another payment was made under its key.
	Ended                  // It failed, or was cancelled.
	EndedOtherwise         // It was cancelled, and the database has it as failed, or the reverse.
	Withheld               // It is an order that was being cancelled.
	Stopped                // It is an order that screening had denied.
	Orphaned               // It ended on its destination, and a reorg dropped it from its source.
	Doubtful               // It is like an orphan whose key is lost.
	Replaced               // It is an order in a batch, and one that the database lacks has made its transfer.
	Refused                // Its key was refused, by a database that had lost it.
)

// Findings returns what a recovery has found of each of some payments, by its KeyID. Two accounts can have the same key.
func (s *Store) Findings(ctx context.Context, shown []payments.Payment) (map[ID]Finding, error) {
	ids := mapped(shown, func(p payments.Payment) int64 { id := KeyID(p); return short(id[:]) })
	return reading(ctx, s, func(t *session) (map[ID]Finding, error) {
		stored, err := t.selectPayments("id = ANY($1)", ids)
		if err != nil {
			return nil, err
		}
		made, err := lookalikes(t, stored...)
		if err != nil {
			return nil, err
		}
		orphans, err := lostOrphansLike(t, stored...)
		if err != nil {
			return nil, err
		}
		refused := refusals{}
		t.queueRefusals(refused, slices.Concat(mapped(stored, Payment.keyPlaces)...))
		notes, err := notesOf(t, stored...)
		if err = cmp.Or(err, t.loadSlots(seqsOf(stored)...)); err != nil {
			return nil, err
		}
		findings := map[ID]Finding{}
		for _, p := range stored {
			if n, isNoted := notes.of(p); isNoted && n.isOf(p) {
				findings[p.ID] = [...]Finding{payment.WasCancelling: Withheld, payment.WasDenied: Stopped, payment.WasCancelled: Ended, payment.WasFailed: Ended, payment.WasSupplanted: Ended, payment.WasSucceededOrphan: Orphaned}[min(n.fate(p), payment.WasSucceededOrphan)]
				if at := t.slot(p.Seq).stage; findings[p.ID] == Ended && at.isUnpaid() && (at == cancelled) != (n.fate(p) == payment.WasCancelled) {
					findings[p.ID] = EndedOtherwise
				}
			}
			if f, isFound := made.find(p.likeness()); isFound && f.isLike(p.likeness()) {
				findings[p.ID] = Made
			} else if isFound {
				findings[p.ID] = KeyUsed
			} else if findings[p.ID] == NotFound && orphans.doubt(s.route, p) != nil {
				findings[p.ID] = Doubtful
			} else if findings[p.ID] == NotFound && refused.hasTold(p) {
				findings[p.ID] = Refused
			}
		}
		return findings, nil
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
	found, err := reading(ctx, term.store, func(t *session) (foundByTag, error) { return lookalikes(t, queued...) })
	if err != nil || len(found) == 0 {
		return nil, queued, err
	}
	err = term.write(ctx, func(t *session) error {
		found, err := lookalikes(t, queued...)
		if err = cmp.Or(err, t.state.checkFresh(), term.checkHistory(t), t.loadSlots(seqsOf(queued)...)); err != nil {
			return err
		}
		sealed, rest = t.match(queued, found)
		for i := range sealed {
			if err := t.seal(&sealed[i], true); err != nil {
				return err
			}
			t.enter(&sealed[i], undated)
		}
		return nil
	})
	return sealed, rest, err
}

// match deletes each found payment that it gives to a queued one, which keeps the key from then on.
func (t *session) match(queued []Payment, found foundByTag) (batches []Batch, rest []Payment) {
	for _, p := range queued {
		f, isFound := found.find(p.likeness())
		if !isFound || !f.isLike(p.likeness()) {
			rest = append(rest, p)
			continue
		}
		found[f.Tag] = slices.DeleteFunc(found[f.Tag], func(other Found) bool { return other == f })
		t.exec("DELETE FROM gateway_found WHERE likeness = ANY($1) AND ref = $2", f.places(), shortOfText(string(f.Ref[:])))
		i := slices.IndexFunc(batches, func(b Batch) bool { return b.Queue == f.sentIn() && b.After == f.Block-1 })
		if i < 0 {
			i, batches = len(batches), append(batches, Batch{Queue: f.sentIn(), After: f.Block - 1, IsCarried: true})
		}
		member := Member{Seq: p.Seq, Account: p.Account, Tag: f.Tag, Sender: t.store.treasury, Recipient: f.Recipient, Amount: f.Amount, Ref: f.Ref, LastChain: f.LastChain}
		batches[i].Members = append(batches[i].Members, member)
	}
	return batches, rest
}

// ageFound is a step of pruning. It deletes nothing, since a found payment is the only record of its key.
func (t *session) ageFound(before int64) (bool, error) {
	if t.state.RecoveredAt < before {
		t.state.RecoveredAt = 0
	}
	return false, nil
}
