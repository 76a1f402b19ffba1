package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// precedents is all that a snapshot has of some candidates' keys, claims and limits.
type precedents struct {
	byID       map[ID]newcomer // those that are in the queue have their Seqs
	stubs      stubs
	spares     spares
	refusals   refusals
	claimants  claimants
	isHeld     map[int64]bool // the claims of arrivals
	untied     untied
	allowances allowances
	day        int64 // of the allowances
	// ofFirstRoute has the keys that route 0 has yet to give their spares.
	ofFirstRoute map[int64]bool
	losses       map[int64]bool // by route
	isBehind     bool

	// These are empty unless the route has had a recovery, or was upgraded from schema 2.
	made, oldKeys foundByTag
	notes         notesByID
	texts         lostTexts
	orphans       lostOrphans
}

// precedents takes one or two round trips for new keys that have no rivals, and one more for each route if they have ledger references.
func (t *session) precedents(candidates []*candidate) (*precedents, error) {
	earlier := &precedents{
		byID: make(map[ID]newcomer, len(candidates)), stubs: stubs{}, spares: spares{}, refusals: refusals{}, isHeld: map[int64]bool{}, allowances: allowances{},
		losses: map[int64]bool{},
	}
	var ids, claims []int64
	for _, c := range candidates {
		ids, claims = append(ids, short(c.ID[:]), short(c.twin[:])), append(claims, mapped(c.claim.contested(c.Queue), claim.short)...)
		earlier.allowances.ofKey(c.Submission)
		earlier.allowances.of(c.Account, WholeAccount)
	}
	var withKeys, withClaims []Payment
	day, first := t.store.day.Load(), t.on(t.store.base)
	t.queueState()
	t.queueSpares(earlier.spares, ids)
	used := t.queueUsedKeys()
	t.queueSpending(day, earlier.allowances)
	t.queueLosses(earlier.losses)
	t.queueIsBehind(&earlier.isBehind)
	if len(claims) > 0 {
		t.queueClaims(&withClaims, earlier.isHeld, claims)
	}
	if t.store.number != 0 {
		first.queueState()
	}
	switch err := t.parseState(schemaVersion); {
	case isMissing(err), err == nil && (t.receipt.version == 0 || t.hasLost()):
		return nil, errNeedsLock
	case err != nil:
		return nil, err
	case t.state.Stale != "":
		return nil, t.state.checkFresh()
	}
	if earlier.day = t.today(); earlier.day != day {
		t.store.day.Store(earlier.day)
		t.queueSpending(earlier.day, earlier.allowances)
	}
	isAllSpared := t.state.Unspared.Steps == 0
	if t.store.number != 0 {
		var err error
		if earlier.ofFirstRoute, err = first.unsparedAmong(ids, earlier.spares); err != nil {
			return nil, err
		}
		isAllSpared = first.state.Unspared.Steps == 0
	}
	// A key that has no spare has no other record either, as checkSpares makes sure. Almost all keys are such.
	if known := slices.DeleteFunc(slices.Clone(ids), func(id int64) bool { return isAllSpared && len(earlier.spares[id].all) == 0 }); len(known) > 0 {
		t.queuePayments(&withKeys, "id = ANY($1)", known)
		t.queueStubs(earlier.stubs, known)
		t.queueRefusals(earlier.refusals, known)
	}
	if err := used.checkSpares(earlier.spares, ids, &withKeys, earlier.stubs); err != nil {
		return nil, err
	}
	for _, p := range withKeys {
		earlier.byID[p.ID] = newcomer{Payment: p}
	}
	var err error
	if earlier.untied, err = t.untied(candidates); err != nil {
		return nil, err
	}
	return earlier, errors.Join(t.addNewcomers(earlier, candidates), t.addRivals(earlier, candidates, withClaims), t.addLost(earlier, candidates), t.flush())
}

// addNewcomers makes no query unless a key has a spare and no payment.
func (t *session) addNewcomers(earlier *precedents, candidates []*candidate) error {
	isWanted := map[int64]bool{}
	for _, c := range candidates {
		for _, id := range [...]ID{c.ID, c.twin} {
			_, isStored := earlier.byID[id]
			if own, isSpared := earlier.spares.ofPayment(id); isSpared && !isStored && own.route == t.store.number {
				isWanted[int64(own.token)] = true
			}
		}
	}
	pending, err := t.newcomers(slices.Collect(maps.Keys(isWanted)))
	for _, n := range pending {
		earlier.byID[n.ID] = n
	}
	return err
}

// addRivals makes no query unless a candidate with a new key has a rival.
func (t *session) addRivals(earlier *precedents, candidates []*candidate, withClaims []Payment) error {
	if len(withClaims) == 0 {
		return nil
	}
	isWanted := map[claim]bool{}
	for _, c := range candidates {
		if _, isKnown := earlier.byID[c.ID]; !isKnown {
			for _, contested := range c.claim.contested(c.Queue) {
				isWanted[contested] = true
			}
		}
	}
	rivals := slices.DeleteFunc(withClaims, func(p Payment) bool { return !isWanted[t.store.claimOf(p)] })
	err := t.addDeferrals(rivals)
	earlier.claimants = t.store.byClaim(rivals)
	return err
}

func (t *session) addLost(earlier *precedents, candidates []*candidate) error {
	var failures [5]error
	earlier.made, failures[0] = lookalikes(t, candidates...)
	earlier.oldKeys, failures[1] = t.oldKeysLike(candidates)
	earlier.notes, failures[2] = notesOf(t, candidates...)
	earlier.texts, failures[3] = t.lostTexts(candidates)
	earlier.orphans, failures[4] = lostOrphansLike(t, candidates...)
	return cmp.Or(failures[:]...)
}
