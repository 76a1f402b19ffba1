package store

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/client/payments"
)

// ListAll is List for all routes, or for the one that the filter names, merged by the time of creation.
// Its cursor has one for each route, with dots between them. It returns ErrStale while one of those routes needs a recovery.
func (db *DB) ListAll(ctx context.Context, f Filter) (payments.Page, error) {
	routes, err := db.views(ctx)
	if err != nil {
		return payments.Page{}, err
	}
	routes = slices.DeleteFunc(routes, func(s *Store) bool { return f.Route != "" && s.route.Name != f.Route })
	cursors, parts := strings.Split(f.Cursor, "."), make([]listPart, len(routes))
	if len(cursors) > max(len(routes), 1) {
		return payments.Page{}, ErrCursor
	}
	for i, s := range routes {
		if f.Cursor = ""; i < len(cursors) {
			f.Cursor = cursors[i]
		}
		// SECURITY: an old database would call a paid payment queued.
		if parts[i], err = s.listPart(ctx, f); err != nil || parts[i].stale != nil {
			return payments.Page{}, cmp.Or(err, parts[i].stale)
		}
	}
	return f.merge(parts), nil
}

// merge stops where a route's search did, since that route may have the next payment.
func (f Filter) merge(parts []listPart) payments.Page {
	listed := payments.Page{Payments: []payments.Payment{}}
	for len(listed.Payments) < f.limit() && !slices.ContainsFunc(parts, func(p listPart) bool { return len(p.seqs) == 0 && p.next != 0 }) {
		var first *listPart
		for i := range parts {
			if p := &parts[i]; len(p.seqs) > 0 && (first == nil || f.compare(p.payments[0].Created.UnixMicro(), first.payments[0].Created.UnixMicro()) < 0) {
				first = p
			}
		}
		if first == nil {
			break
		}
		listed.Payments = append(listed.Payments, first.payments[0])
		first.payments, first.seqs = first.payments[1:], first.seqs[1:]
	}
	if slices.ContainsFunc(parts, func(p listPart) bool { return len(p.seqs) > 0 || p.next != 0 }) {
		listed.Next = strings.Join(mapped(parts, func(p listPart) string { return strconv.FormatInt(f.cursorOf(p), 10) }), ".")
	}
	return listed
}

// cursorOf returns the last Seq of a route that has been searched and dealt with.
func (f Filter) cursorOf(p listPart) int64 {
	switch {
	case len(p.seqs) > 0 && f.IsOldestFirst:
		return p.seqs[0] - 1
	case len(p.seqs) > 0:
		return p.seqs[0] + 1
	case f.IsOldestFirst:
		return cmp.Or(p.next, p.newest)
	}
	return p.next
}
