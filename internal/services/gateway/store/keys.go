package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/payment"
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

// showByKey is show for a payment of which only the key is known, in either spelling.
func (t *session) showByKey(p Payment) (found payments.Payment, err error) {
	for _, id := range [...]ID{p.ID, p.respelled().ID} {
		if found, err = t.show(id); !errors.Is(err, ErrNotFound) {
			return found, err
		}
	}
	return found, cmp.Or(t.checkNotRecovered(p), ErrNotFound)
}

func (t *session) checkNotRecovered(p Payment) error {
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
	account      uint64 // its accountMark
}

func stubFormat(c *coder, s *stub) {
	c.array(s.key[:])
	c.array(s.request[:])
	hasAccount := s.account != 0
	if c.flag(&s.hasOwnID, &hasAccount); hasAccount {
		number(c, &s.account)
	}
	number(c, &s.end)
	number(c, &s.created)
}

func (p Payment) requestHash() half {
	p.HasOwnID = true
	return p.ShownID().secondHalf()
}

// forgotten is the ErrForgotten of a stub.
type forgotten stub

func (f forgotten) Unwrap() error { return ErrForgotten }

// Error ends with the status, where clients read it.
func (f forgotten) Error() string {
	return fmt.Sprintf("%v, and its status was %s", ErrForgotten, statuses[f.end])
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

// keepKeys stores the stubs of some ended payments, whose slots are loaded.
func (t *session) keepKeys(seqs []int64) error {
	ended, err := t.payments(seqs)
	var rows, clashing []row
	isTaken := make(map[int64]bool, len(ended))
	for i := range ended {
		p := &ended[i]
		if order := p.Request.Order; order != nil {
			t.state.PrunedDeadline = max(t.state.PrunedDeadline, order.ValidBefore)
		}
		kept := stub{p.ID.secondHalf(), p.requestHash(), p.HasOwnID, t.slot(p.Seq).stage, p.Created.UnixMicro(), accountMark(p.Account)}
		if id := short(p.ID[:]); isTaken[id] { // One statement cannot write a row twice.
			clashing = append(clashing, row{[]int64{id}, encode(stubFormat, &kept)})
		} else {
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

// getUnqueued is get for an ID that no payment in the queue has. It may be that of an arrival or of a stub.
func (t *session) getUnqueued(id ID) (Payment, payments.Payment, error) {
	fail := func(err error) (Payment, payments.Payment, error) { return Payment{}, payments.Payment{}, err }
	kept, spared := stubs{}, spares{}
	t.queueStubs(kept, []int64{short(id[:])})
	t.queueSpares(spared, []int64{short(id[:])})
	if err := cmp.Or(t.flush(), t.state.checkFresh()); err != nil {
		return fail(err)
	} else if kept, isKept := kept.of(id); isKept {
		return fail(forgotten(kept))
	}
	pending, err := t.newcomers(mapped(spared[short(id[:])].all, func(s spare) int64 { return int64(s.token) }))
	at := slices.IndexFunc(pending, func(n newcomer) bool { return n.isNamed(id) })
	switch own, isSpared := spared.ofPayment(id); {
	case err != nil:
		return fail(err)
	case at >= 0 && t.hasLock: // It was acknowledged after this write had begun.
		return fail(ErrChanged)
	case at >= 0 && pending[at].was != payment.WasAccepted:
		return fail(ErrLost)
	case at >= 0:
		t.needsConfirming = true
		return pending[at].Payment, t.presentNew(pending[at].Payment), nil
	case isSpared && own.route == t.store.number:
		return fail(errKeyMissing)
	}
	return fail(ErrNotFound)
}

// answerFrom answers a request whose key, in one of its spellings, has been pruned.
func (s *Store) answerFrom(kept stub, spelling string, p Payment) Acceptance {
	p.Key, p.ID, p.HasOwnID, p.Created = spelling, IDIn(p.Account, spelling), kept.hasOwnID, timeOf(kept.created)
	if p.requestHash() != kept.request {
		return Acceptance{Err: ErrConflict}
	}
	reason := payments.Reason{Code: "pruned", Message: "It ended longer ago than the gateway's retention, so only its status is known."}
	return Acceptance{Payment: s.present(p, s.claimOf(p).ref, payments.Progress{Status: statuses[kept.end], Reason: reason}), IsRepeat: true}
}

// GetByKey is FindByKey for this route alone.
func (s *Store) GetByKey(ctx context.Context, account, key string) (payments.Payment, error) {
	return reading(ctx, s, func(t *session) (payments.Payment, error) {
		return t.showByKey(Payment{Account: account, Key: key, ID: IDIn(account, key)})
	})
}
