package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"trestle.example/trestle/client/payments"
)

// keysMigration adds what is kept for ever of each pruned payment. A row has the stubs of all keys that share its 8 bytes of a hash.
var keysMigration = migration{statements: "CREATE TABLE gateway_keys (id BIGINT PRIMARY KEY, body BYTEA NOT NULL)"}

// Spellings returns a key, and the same one with or without the quotes of an HTTP header's string. Both name one payment.
func Spellings(key string) [2]string {
	if bare, err := strconv.Unquote(key); err == nil && strconv.Quote(bare) == key {
		return [...]string{key, bare}
	}
	return [...]string{key, strconv.Quote(key)}
}

// GetByKey is Get for an idempotency key. It returns ErrLost for a key that a recovery has read from a ledger, until its request is repeated.
func (s *Store) GetByKey(ctx context.Context, key string) (payments.Payment, error) {
	return reading(ctx, s, func(t *session) (found payments.Payment, err error) {
		for _, spelling := range Spellings(key) {
			if found, err = t.show(IDOf(spelling)); !errors.Is(err, ErrNotFound) {
				return found, err
			}
		}
		return found, cmp.Or(t.checkNotLost(Payment{Key: key, ID: IDOf(key)}), ErrNotFound)
	})
}

func (t *session) checkNotLost(p Payment) error {
	made, err := lookalikes(t, p)
	if err != nil {
		return err
	}
	notes, err := notesOf(t, p)
	for _, spelled := range [...]Payment{p, p.respelled()} {
		_, isMade := made.find(spelled.likeness())
		if _, isNoted := notes.of(spelled); isMade || isNoted {
			return ErrLost
		}
	}
	return err
}

// half is the second half of an ID.
type half [len(ID{}) / 2]byte

func (id ID) secondHalf() half { return half(id[len(half{}):]) }

// stub keeps a pruned payment's key from paying again.
type stub struct {
	key, request half // of the key's ID, and of the ID that depends on the request too
	hasOwnID     bool
	end          stage
	created      int64
}

func stubFormat(c *coder, s *stub) {
	c.array(s.key[:])
	c.array(s.request[:])
	c.flag(&s.hasOwnID)
	number(c, &s.end)
	number(c, &s.created)
}

func (p Payment) requestHash() half {
	p.HasOwnID = true
	return p.ShownID().secondHalf()
}

// stubs are by the indexed part of their IDs.
type stubs map[int64][]stub

// of returns the stub that an ID of either kind names.
func (all stubs) of(id ID) (_ stub, isKept bool) {
	for _, s := range all[short(id[:])] {
		if s.key == id.secondHalf() || s.hasOwnID && s.request == id.secondHalf() {
			return s, true
		}
	}
	return stub{}, false
}

func (t *session) queueStubs(found stubs, ids []int64) {
	t.queue(func(rows scanner) error {
		var id int64
		c := coder{isReading: true}
		if err := rows.Scan(&id, &c.data); err != nil {
			return err
		}
		for len(c.data) > 0 {
			var s stub
			if stubFormat(&c, &s); c.isBroken {
				return errCorrupt
			}
			found[id] = append(found[id], s)
		}
		return nil
	}, "SELECT id, body FROM gateway_keys WHERE id = ANY($1)", ids)
}

// keepKeys stores the stubs of some ended payments, whose slots are loaded. Nobody repeats a refill.
func (t *session) keepKeys(seqs []int64) error {
	ended, err := t.payments(seqs)
	var rows, clashing []row
	isTaken := make(map[int64]bool, len(ended))
	for i := range ended {
		p := &ended[i]
		if order := p.Request.Order; order != nil {
			t.state.PrunedDeadline = max(t.state.PrunedDeadline, order.ValidBefore)
		}
		kept := stub{p.ID.secondHalf(), p.requestHash(), p.HasOwnID, t.slot(p.Seq).stage, p.Created.UnixMicro()}
		switch id := short(p.ID[:]); {
		case p.IsRefill:
		case isTaken[id]: // One statement cannot write a row twice.
			clashing = append(clashing, row{[]int64{id}, encode(stubFormat, &kept)})
		default:
			rows, isTaken[id] = append(rows, row{[]int64{id}, encode(stubFormat, &kept)}), true
		}
	}
	const appending = "ON CONFLICT (id) DO UPDATE SET body = CAST(gateway_keys.body || excluded.body AS BYTEA)"
	t.insert("gateway_keys", rows, t.store.db.Adapt(appending))
	for _, one := range clashing {
		t.insert("gateway_keys", []row{one}, t.store.db.Adapt(appending))
	}
	return err
}

// whyMissing returns the error for an ID that no stored payment has.
func (t *session) whyMissing(id ID) error {
	found, spare := stubs{}, spares{}
	t.queueStubs(found, []int64{short(id[:])})
	t.queueSpares(spare, []int64{short(id[:])})
	if err := t.flush(); err != nil {
		return err
	}
	if kept, isKept := found.of(id); isKept {
		return fmt.Errorf("%w, and its status was %s", ErrForgotten, statuses[kept.end])
	}
	return cmp.Or(spare.checkUnused(id), ErrNotFound)
}

// answerFrom answers a request whose key, in one of its spellings, has been pruned.
func (s *Store) answerFrom(kept stub, spelling string, p Payment) Acceptance {
	p.Key, p.ID, p.HasOwnID, p.Created = spelling, IDOf(spelling), kept.hasOwnID, timeOf(kept.created)
	if p.requestHash() != kept.request {
		return Acceptance{Err: ErrConflict}
	}
	reason := payments.Reason{Code: "pruned", Message: "It ended longer ago than the gateway's retention, so only its status is known."}
	return Acceptance{Payment: s.present(p, s.claimOf(p).ref, payments.Progress{Status: statuses[kept.end], Reason: reason}), IsRepeat: true}
}
