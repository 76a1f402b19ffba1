package intake

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/rs/cors"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/httpapi"
	"trestle.example/trestle/internal/services/gateway/payment"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const publicPath = "/v1/public-orders"

const takesNoOrders = "the gateway takes no orders now; repeat the same request"

// PublicOrders is the [public_orders] table. With it the gateway pays for the signed orders of anyone, such as the web app's
// visitors, who have no API key.
type PublicOrders struct {
	// Origins are the sites whose pages may send orders without an API key. Each may have one `*`. A program can claim any origin,
	// so only `daily_orders` bounds the cost.
	Origins []string `toml:"origins"`
	// Directions are those that are sponsored: "deposits", "payouts" or both.
	Directions []protocol.Direction `toml:"directions"`
	// DailyOrders is the most orders from all senders together, in a day of UTC.
	DailyOrders uint32 `toml:"daily_orders"`
}

var originPattern = regexp.MustCompile(`^https?://[^/?#@\s]+$`)

// Validate implements configfile.Validator. The table is optional.
func (p *PublicOrders) Validate() error {
	isNoOrigin := func(text string) bool { return !originPattern.MatchString(text) }
	isNoDirection := func(d protocol.Direction) bool { return d != protocol.Deposits && d != protocol.Payouts }
	switch {
	case p == nil:
		return nil
	case len(p.Origins) == 0 || slices.ContainsFunc(p.Origins, isNoOrigin):
		return errors.New(`[public_orders] needs origins such as "https://bridge.example", with no path and no final slash`)
	case len(p.Directions) == 0 || slices.ContainsFunc(p.Directions, isNoDirection):
		return fmt.Errorf("[public_orders] needs directions: %q, %q or both", protocol.Deposits, protocol.Payouts)
	case p.DailyOrders == 0:
		return errors.New("[public_orders] needs daily_orders above 0, which bounds what strangers can cost you")
	}
	return nil
}

// PublicTerms says what a gateway sponsors for anyone.
type PublicTerms struct {
	Directions []protocol.Direction `json:"directions" enum:"deposits,payouts" nullable:"false"`
	Onward     []string             `json:"onward" nullable:"false" doc:"The routes to which a payout may go on."`
	Fees       payments.FeeSchedule `json:"fees"`
	FeeTo      common.Address       `json:"fee_to" doc:"Whom an order with a fee must name."`
}

// PublicProgress is all that the holder of an order is told of its payment.
type PublicProgress struct {
	Status payments.Status `json:"status" enum:"queued,sending,sent,delivered,owed,succeeded,refunded,voided,failed,cancelled"`
	Reason string          `json:"reason,omitempty" doc:"The code of the payment's reason, unless that comes from screening. With withheld, the gateway will never send the order."`
}

// publicCaller is the name under which all public orders are stored and counted.
var publicCaller = &Caller{APIKey: APIKey{Name: "[public_orders]", Scopes: []Scope{Sponsor}}}

func (s *Server) registerPublic(api huma.API) {
	handle(s, api, operation(api, "getPublicTerms", http.MethodGet, publicPath, "What the gateway sponsors without an API key"), s.publicTerms, Sponsor)
	submit := operation(api, "submitPublicOrder", http.MethodPost, publicPath, "Have a signed order sponsored, or send it again to see its status")
	submit.MaxBodyBytes = maxOneBytes
	handle(s, api, submit, s.submitPublic, Sponsor)

	path := api.OpenAPI().Paths[publicPath]
	path.Get.Security, path.Post.Security = nil, nil
	path.Post.RequestBody.Content = httpapi.JSONOf[client.Authorization](api)
}

// guardPublic lets the listed origins call publicPath.
//
// SECURITY: it must get no other path, because its caller has the scope to sponsor and no limit of its own.
func (s *Server) guardPublic(next http.Handler) http.Handler {
	if s.Public == nil {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			refuse(payments.Forbidden, "", "this gateway has no [public_orders], so it takes orders only with an API key").write(w)
		})
	}
	policy := cors.New(cors.Options{AllowedOrigins: s.Public.Origins, MaxAge: int(time.Hour.Seconds())})
	return policy.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !policy.OriginAllowed(r) {
			refuse(payments.Forbidden, "", "this gateway takes no orders from the origin %q", r.Header.Get("Origin")).write(w)
			return
		}
		if s.checkAnyOpen() != nil { // Its cause is for the company alone.
			refuse(payments.Unavailable, "", takesNoOrders).write(w)
			return
		}
		next.ServeHTTP(w, r.WithContext(withCaller(r.Context(), publicCaller)))
	}))
}

func (s *Server) publicTerms(_ context.Context, input *routeInput) (PublicTerms, error) {
	route, refused := s.route(input.Route)
	if refused != nil && refused.Code == payments.NeedsRecovery {
		return PublicTerms{}, refuse(payments.Unavailable, "", takesNoOrders)
	} else if refused != nil {
		return PublicTerms{}, refused
	}
	others := slices.DeleteFunc(names(s.Routes), func(name string) bool { return name == route.Name })
	return PublicTerms{Directions: s.Public.Directions, Onward: others, Fees: route.Fees, FeeTo: route.Treasury}, nil
}

func (s *Server) submitPublic(ctx context.Context, input *struct{ RawBody []byte }) (PublicProgress, error) {
	var order client.Authorization
	if refused := decode(input.RawBody, &order, strictly); refused != nil {
		return PublicProgress{}, refused
	}
	submission, refused := s.preparePublic(order)
	if refused != nil {
		return PublicProgress{}, refused
	}
	accepted, err := submission.route.Store.Accept(ctx, []store.Submission{submission.Submission})
	if err != nil {
		return PublicProgress{}, err
	}
	return publicProgressOf(accepted[0])
}

func (s *Server) preparePublic(order client.Authorization) (prepared, *refusal) {
	canonical, err := json.Marshal(order)
	if err != nil {
		return prepared{}, invalid("order", "%v", err)
	}
	// SECURITY: the key is a hash of the signed order, so a stranger can neither take nor look up a key of the company's.
	key := fmt.Sprintf("public-order-%x", sha256.Sum256(canonical))
	submission, refused := s.prepare(publicCaller, payments.Keyed{IdempotencyKey: key, Request: payments.Request{Order: &order}}, time.Now())
	if refused != nil {
		if refused.Code == payments.NeedsRecovery {
			refused = refuse(payments.Unavailable, "", takesNoOrders)
		}
		return prepared{}, refused
	}
	s.countAsPublic(submission.route, &submission.Submission)
	submission.Refusal = nil // That of prepare is worded for the company.
	if refused := s.admitPublic(submission.route, order, submission.Queue, time.Now()); refused != nil {
		submission.Refusal = refused
	}
	return submission, nil
}

// admitPublic is admit for strangers. They get half of a queue, which leaves room for the company's own orders.
func (s *Server) admitPublic(route *Route, order client.Authorization, queue store.Queue, now time.Time) *refusal {
	switch {
	case !order.IsSignedByKey(route.Deployment):
		return refuse(payments.InvalidSignature, "order.signature", "the key of %s did not sign this order, and a contract's orders are not sponsored", order.From)
	case !slices.Contains(s.Public.Directions, order.Direction):
		return refuse(payments.Forbidden, "order.direction", "this gateway does not sponsor %s", order.Direction)
	case s.queueExceeds(route, s.MaxQueue/2, queue, now), route.Backlog().IsUnwitnessed:
		return refuse(payments.QueueFull, "", "the gateway is too busy to sponsor this order now")
	}
	return s.admitOrder(route, order, now)
}

// publicProgressOf leaves out what is the company's own: its IDs, its limits, and what its screening has decided.
func publicProgressOf(accepted store.Acceptance) (PublicProgress, error) {
	switch {
	case errors.Is(accepted.Err, store.ErrReferenceInUse):
		return PublicProgress{}, refuse(payments.ReferenceInUse, "", "the gateway already has an order with this sender and reference")
	case errors.Is(accepted.Err, store.ErrLimit):
		return PublicProgress{}, refuse(payments.LimitExceeded, "", "the gateway sponsors no more orders today (UTC)")
	}
	progress := PublicProgress{Status: accepted.Payment.Status}
	if reason := accepted.Payment.Reason; progress.Status == payments.Queued && payment.IsWithheld(reason) {
		progress.Reason = "withheld"
	} else if !strings.HasPrefix(reason.Code, "screening_") {
		progress.Reason = reason.Code
	}
	return progress, accepted.Err
}
