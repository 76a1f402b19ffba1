package intake

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/gateway/statement"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// Route is what a Server needs of one route that its replica serves.
type Route struct {
	protocol.Route
	Store    *store.Store
	Books    *statement.Books
	Treasury common.Address
	Sponsor  common.Address // which submits customers' orders
	Float    protocol.Amount
	Fees     payments.FeeSchedule

	// Verify compares the database with the ledgers now, and returns store.ErrStale if it lacks a batch that they have run.
	Verify func(context.Context) error
	// CheckUnpaid returns store.ErrNotCancellable if the ledgers show that a payment's ledger reference has made it.
	CheckUnpaid func(context.Context, payments.Payment) error
	// Balances returns the treasury's at once, or nil.
	Balances func() *payments.Balances
	// LastHead returns a recent block of a ledger at once. If it is nil, the ledgers have Osaka's rules.
	LastHead func(protocol.Side) ethrpc.Header

	// backlog is nil until the first Refresh.
	backlog atomic.Pointer[store.Backlog]
}

// Refresh reads the backlog, so that a request need not. Call it a few times a second, once Verify has compared the database with
// the ledgers. Until then, the route's requests get 503.
func (r *Route) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	backlog, err := r.Store.Backlog(ctx)
	if err != nil {
		return fmt.Errorf("read the database: %w", err)
	}
	r.backlog.Store(&backlog)
	return nil
}

// Backlog returns what Refresh last read.
func (r *Route) Backlog() *store.Backlog { return cmp.Or(r.backlog.Load(), new(store.Backlog)) }

// Stale returns store.ErrStale, with its cause, while the database needs recovery.
func (r *Route) Stale() error {
	if why := r.Backlog().Stale; why != "" {
		return fmt.Errorf("%w (%s)", store.ErrStale, why)
	}
	return nil
}

// checkOpen returns why the route answers nothing, or nil.
//
// SECURITY: this covers reads too, because an old database would call a paid payment queued, or unknown.
func (r *Route) checkOpen() error {
	if r.backlog.Load() == nil {
		return refuse(payments.Unavailable, "", "this replica is waiting for its database or its nodes of the route %s; repeat the same request", r.Name)
	}
	return r.Stale()
}

// checkAnyOpen returns the first route's reason if none is open.
func (s *Server) checkAnyOpen() error {
	if slices.ContainsFunc(s.Routes, func(r *Route) bool { return r.checkOpen() == nil }) {
		return nil
	}
	return s.Routes[0].checkOpen()
}

// checkShown is checkOpen for the routes of some payments. A replica shows those of a route that it does not serve as they are stored.
func (s *Server) checkShown(shown ...payments.Payment) error {
	for _, r := range s.Routes {
		if err := r.checkOpen(); err != nil && slices.ContainsFunc(shown, func(p payments.Payment) bool { return p.Route == r.Name }) {
			return err
		}
	}
	return nil
}

// checkAllOpen is for an answer which says that no route has a payment.
func (s *Server) checkAllOpen() (err error) {
	for _, r := range s.Routes {
		err = cmp.Or(err, r.checkOpen())
	}
	return err
}

// route returns the one that has a name, or the network's first, if it is open.
func (s *Server) route(name string) (*Route, *refusal) {
	named, err := s.Network.Route(name)
	if name = strings.ToLower(name); err != nil && s.DB.HasRoute(name) {
		return nil, notServed("route", name)
	} else if err != nil {
		return nil, invalid("route", "%v", err)
	}
	i := slices.IndexFunc(s.Routes, func(r *Route) bool { return r.Name == named.Name })
	if i < 0 {
		return nil, notServed("route", named.Name)
	}
	if err := s.Routes[i].checkOpen(); err != nil {
		return nil, s.explain(err)
	}
	return s.Routes[i], nil
}

// notServed is no refusal, since another replica may have accepted the same request.
func notServed(field, route string) *refusal {
	return refuse(payments.Unavailable, field, "this replica does not serve the route %s; ask one whose file has [route.%[1]s]", route)
}

// routeOf is route for a request. An order that names none is for the one whose contract it was signed for.
func (s *Server) routeOf(request payments.Request) (*Route, *refusal) {
	if order := request.Order; request.Route == "" && len(s.Network) > 1 && order != nil && slices.Contains(protocol.Directions[:], order.Direction) {
		withBridge := slices.DeleteFunc(slices.Clone(s.Network), func(r protocol.Route) bool {
			return !slices.Contains(r.End(order.Direction.Source()).Ends(), order.Bridge)
		})
		for i, r := range withBridge { // Two ledgers can have their contracts at one address.
			if i == 0 || order.IsSignedByKey(r.Deployment) {
				request.Route = r.Name
			}
		}
	}
	route, refused := s.route(request.Route)
	if refused != nil && refused.Code == payments.InvalidRequest {
		// SECURITY: no route can store this refusal, and the request is paid if it arrives again once its route has been added.
		refused = refuse(payments.Forbidden, "route", "%s", refused.Message)
	}
	return route, refused
}

// checkRoom refuses a payment whose queue is too long or has stopped, unless that is mostly the doing of other accounts.
func (s *Server) checkRoom(r *Route, account string, queue store.Queue, now time.Time) *refusal {
	if s.queueExceeds(r, s.MaxQueue, queue, now) && r.Backlog().Queues[queue].IsFilledBy(account, int64(s.MaxQueue.Seconds()*float64(s.SendRate))) {
		return refuse(payments.QueueFull, "", "the queue of %s would take over %s to send: %s",
			queue, s.MaxQueue, cmp.Or(r.Backlog().Queues[queue].Waiting.Message, "payments arrive faster than they leave"))
	}
	return nil
}

// checkWitnessed puts off a new key while a restore could lose its acceptance, or its refusal, unnoticed.
func (r *Route) checkWitnessed() *refusal {
	if r.Backlog().IsUnwitnessed {
		return refuse(payments.Unavailable, "", "on the route %s, %v; repeat the same request", r.Name, store.ErrUnwitnessed)
	}
	return nil
}

// queueExceeds reports whether a queue needs longer than limit. Instant payments are meant to wait for a refill of the float, which
// takes minutes, so only their count is bounded.
func (s *Server) queueExceeds(r *Route, limit time.Duration, queue store.Queue, now time.Time) bool {
	sum := r.Backlog().Queues[queue]
	isLong := float64(sum.Queued-sum.Deferred+sum.Sending) >= limit.Seconds()*float64(s.SendRate)
	return isLong || queue != store.Instant && !sum.Oldest.IsZero() && now.Sub(sum.Oldest) > limit
}
