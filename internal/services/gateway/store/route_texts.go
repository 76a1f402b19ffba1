package store

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

// Each route has its own treasury, so no ledger keeps a ledger reference from paying on two routes. Accept does: it judges a request that
// has one as if it had come for each other route too. That asks no ledger. Payments that have been pruned are left to the carriers.

// otherRoute is what a snapshot has of some candidates' ledger references, on a route that they are not for.
type otherRoute struct {
	*session
	claimants claimants
	isHeld    map[int64]bool
	texts     lostTexts
}

// otherRoutes are in the order of their numbers.
type otherRoutes []*otherRoute

func (p Payment) hasText() bool { return p.Request.Order == nil && p.Request.LedgerReference != "" }

// otherRoutes makes no query unless a candidate has a ledger reference.
func (t *session) otherRoutes(candidates []*candidate) (others otherRoutes, _ error) {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return !c.hasText() })
	if len(candidates) == 0 {
		return nil, nil
	}
	routes, err := t.routes()
	if err != nil {
		return nil, err
	}
	for _, route := range routes {
		if route.store.number != t.store.number {
			other := &otherRoute{session: route, isHeld: map[int64]bool{}}
			if err := other.load(candidates); err != nil {
				return nil, err
			}
			others = append(others, other)
		}
	}
	return others, nil
}

func (o *otherRoute) load(candidates []*candidate) (err error) {
	var claims []int64
	for _, c := range candidates {
		claims = append(claims, mapped(o.store.claimOf(c.Payment).contested(c.Queue), claim.short)...)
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
	o.texts, err = o.lostTexts(candidates)
	return err
}

// holding returns a route on which an arrival has a candidate's ledger reference, or nil.
func (all otherRoutes) holding(c *candidate) *Store {
	for _, o := range all {
		if c.hasText() && o.isHeld[o.store.claimOf(c.Payment).short()] {
			return o.store
		}
	}
	return nil
}

// check refuses a ledger reference that a payment has on another route.
func (all otherRoutes) check(c *candidate) error {
	for i := 0; i < len(all) && c.hasText(); i++ {
		o := all[i]
		if err := o.checkClaim(c, o.store.claimOf(c.Payment), o.claimants); err != nil {
			return err
		}
		if err := o.texts.check(c); err != nil {
			return err
		}
	}
	return nil
}

// saveHolds goes through the routes in the order of their numbers, so that no two commits deadlock.
//
// SECURITY: on the other routes it takes the holds of the ledger references and drops them at once. Of two commits with one reference,
// the later therefore meets the hold that the earlier keeps on its own route, or else its payment.
func (t *session) saveHolds(d *decision) {
	var texts []Payment
	for i := range d.newcomers {
		if p := &d.newcomers[i].Payment; p.hasText() {
			texts = append(texts, *p)
		}
	}
	probe := func(others otherRoutes) {
		for i := 0; i < len(others) && len(texts) > 0; i++ {
			o := others[i]
			claims := mapped(texts, func(p Payment) int64 { return o.store.claimOf(p).short() })
			o.takeHolds(claims)
			o.dropHolds(claims)
		}
	}
	before, last := 0, t.store.number
	for _, o := range d.others {
		if last = max(last, o.store.number); o.store.number < t.store.number {
			before++
		}
	}
	probe(d.others[:before])
	t.takeHolds(d.holds)
	probe(d.others[before:])
	if len(texts) > 0 { // A route that is newer than the snapshot makes it a race too.
		t.exec("INSERT INTO gateway_holds SELECT 0, NULL FROM gateway_routes WHERE number > $1", last)
	}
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
