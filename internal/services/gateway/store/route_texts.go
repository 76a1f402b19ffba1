package store

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Release 0.4.0 took any ledger reference on any route, and its payments are still open or paid. So a plain text meets them on the
// other routes, and a text that begins with its route's name meets them without that. No new payment is such a one, so nothing is held.

// untiedOn is what a snapshot has, on one route, of the payments that some candidates' ledger references may have had under release 0.4.0.
type untiedOn struct {
	*session
	standIns  map[*candidate]*candidate
	claimants claimants
	isHeld    map[int64]bool
	texts     lostTexts
}

type untied []*untiedOn

// untied makes no query unless a candidate has a ledger reference.
func (t *session) untied(candidates []*candidate) (all untied, _ error) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return c.Request.Order != nil || c.Request.LedgerReference == "" })
	if len(candidates) == 0 {
		return nil, nil
	}
	routes, err := t.routes()
	if err != nil {
		return nil, err
	}
	for _, route := range routes {
		on := &untiedOn{session: route, standIns: map[*candidate]*candidate{}, isHeld: map[int64]bool{}}
		for _, c := range candidates {
			if plain, isTied := transfer.CutRoute(t.store.route.Name, c.Request.LedgerReference); isTied == (route.store.number == t.store.number) {
				standIn := *c
				standIn.Request.LedgerReference = plain
				standIn.claim = route.store.claimOf(standIn.Payment)
				on.standIns[c] = &standIn
			}
		}
		if len(on.standIns) > 0 {
			if err := on.load(); err != nil {
				return nil, err
			}
			all = append(all, on)
		}
	}
	return all, nil
}

func (o *untiedOn) load() (err error) {
	var claims []int64
	for _, c := range o.standIns {
		claims = append(claims, mapped(c.claim.contested(c.Queue), claim.short)...)
	}
	var rivals []Payment
	o.queueState()
	o.queueClaims(&rivals, o.isHeld, claims)
	if err := o.parseState(schemaVersion); err != nil {
		return err
	}
	if err := o.loadSlots(seqsOf(rivals)...); err != nil {
		return err
	}
	o.claimants = o.store.byClaim(rivals)
	o.texts, err = o.lostTexts(slices.Collect(maps.Values(o.standIns)))
	return err
}

// holding returns a route on which such a payment is still an arrival, or nil.
func (all untied) holding(c *candidate) *Store {
	for _, o := range all {
		if standIn := o.standIns[c]; standIn != nil && o.isHeld[standIn.claim.short()] {
			return o.store
		}
	}
	return nil
}

// check refuses a ledger reference that such a payment has.
func (all untied) check(c *candidate) error {
	for _, o := range all {
		if standIn := o.standIns[c]; standIn != nil {
			standIn.isRecalled, standIn.was = c.isRecalled, c.was
			if err := cmp.Or(o.checkClaim(standIn, standIn.claim, o.claimants), o.texts.check(standIn)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Treasuries returns the treasury of each of a network's routes that any replica has served, by the route's name.
func (db *DB) Treasuries(ctx context.Context, network protocol.Network) (map[string]common.Address, error) {
	routes, err := db.views(ctx)
	treasuries := map[string]common.Address{}
	for _, s := range routes {
		if at := slices.IndexFunc(network, func(route protocol.Route) bool { return tokensOf(route) == s.route.Tokens }); at >= 0 {
			treasuries[network[at].Name] = s.treasury
		}
	}
	return treasuries, err
}
