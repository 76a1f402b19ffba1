package intake

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/gateway/store"
)

// dailyRefusals bounds what an API key can cost by being refused, at about 25 MB and 84,000,000 gas of notes a day.
const dailyRefusals = 100_000

type createInput struct {
	Key     string `header:"Idempotency-Key" doc:"Required. Your own name for this payment, of up to 255 printable ASCII characters. One payment is made for each, and none once it has been refused."`
	RawBody []byte
}

type manyInput struct {
	RawBody []byte
}

func (s *Server) create(ctx context.Context, input *createInput) (payments.Payment, error) {
	keyed := payments.Keyed{IdempotencyKey: input.Key}
	if refused := decode(input.RawBody, &keyed.Request, strictly); refused != nil {
		return payments.Payment{}, cmp.Or[error](s.checkRelease(ctx), refused)
	}
	submission, refused := s.prepare(callerOf(ctx), keyed, time.Now())
	if refused != nil {
		return payments.Payment{}, cmp.Or[error](s.checkRelease(ctx), refused)
	}
	return submission.acceptAlone(ctx)
}

// checkRelease comes before any refusal that the database does not store. It fails once a later release has migrated the database.
//
// SECURITY: that release may have accepted what this one calls malformed, and a caller who is refused pays under a new key.
func (s *Server) checkRelease(ctx context.Context) error {
	_, err := s.directory(ctx, 0)
	return err
}

// acceptAlone waits for a refusal to be final, as long as the request has time. A batch does not, since its other payments would wait too.
func (p prepared) acceptAlone(ctx context.Context) (payments.Payment, error) {
	const lookEvery = 250 * time.Millisecond
	for pending := error(nil); ; {
		accepted, err := p.route.Store.Accept(ctx, []store.Submission{p.Submission})
		if err != nil && ctx.Err() != nil {
			return payments.Payment{}, cmp.Or(pending, err)
		} else if err != nil {
			return payments.Payment{}, err
		}
		if pending = accepted[0].Err; !errors.Is(pending, store.ErrRefusalPending) || !service.Sleep(ctx, lookEvery) {
			return accepted[0].Payment, pending
		}
	}
}

func (s *Server) createMany(ctx context.Context, input *manyInput) (payments.Results, error) {
	var many struct {
		Payments []jsontext.Value `json:"payments"`
	}
	if refused := decode(input.RawBody, &many, asEnvelope); refused != nil {
		return payments.Results{}, cmp.Or[error](s.checkRelease(ctx), refused)
	}
	if len(many.Payments) == 0 {
		return payments.Results{}, invalid("payments", "at least one payment is required")
	}

	results, now := make([]payments.Result, len(many.Payments)), time.Now()
	byRoute := map[*Route]*part{}
	for i, raw := range many.Payments {
		one, refused := s.prepareRaw(callerOf(ctx), raw, now)
		if refused != nil {
			results[i].Error = refused.wire()
			continue
		}
		own := cmp.Or(byRoute[one.route], new(part))
		byRoute[one.route], own.submissions, own.places = own, append(own.submissions, one.Submission), append(own.places, &results[i])
	}
	if slices.ContainsFunc(results, func(r payments.Result) bool { return r.Error != nil }) {
		if err := s.checkRelease(ctx); err != nil {
			return payments.Results{}, err
		}
	}
	var accepting sync.WaitGroup
	for _, route := range s.Routes {
		if own := byRoute[route]; own != nil {
			accepting.Go(func() { s.acceptPart(ctx, route, own) })
		}
	}
	accepting.Wait()
	for _, own := range byRoute {
		if own.err != nil && len(byRoute) == 1 {
			return payments.Results{}, own.err
		}
	}
	return payments.Results{Results: results}, nil
}

// part is one route's payments of a request for many.
type part struct {
	submissions []store.Submission
	places      []*payments.Result
	err         error
}

func (s *Server) acceptPart(ctx context.Context, route *Route, own *part) {
	var accepted []store.Acceptance
	accepted, own.err = route.Store.Accept(ctx, own.submissions)
	for i, place := range own.places {
		switch {
		case own.err != nil:
			place.Error = s.explain(own.err).wire()
		case accepted[i].Err != nil:
			place.Error = s.explain(accepted[i].Err).wire()
		default:
			place.Payment = &accepted[i].Payment
		}
	}
}

// prepared is a request that its route's store has yet to see.
type prepared struct {
	store.Submission
	route *Route
}

func (s *Server) prepareRaw(caller *Caller, raw jsontext.Value, now time.Time) (prepared, *refusal) {
	if len(raw) > maxOneBytes {
		return prepared{}, refuse(payments.TooLarge, "", "one payment may have %d bytes", maxOneBytes)
	}
	var keyed payments.Keyed
	if refused := decode(raw, &keyed, strictly); refused != nil {
		return prepared{}, refused
	}
	return s.prepare(caller, keyed, now)
}

// prepare checks a request, as far as that can be done without the database.
//
// SECURITY: a final refusal that it returns must hold at every replica of this release, at any time. One that depends on the
// replica's file or clock is the submission's Refusal, which the store gives only for a new key, and records.
func (s *Server) prepare(caller *Caller, keyed payments.Keyed, now time.Time) (prepared, *refusal) {
	key, request := keyed.IdempotencyKey, keyed.Request
	if refused := caller.require(scopeOf(request)); refused != nil {
		return prepared{}, refused
	}
	if wrong, is := errors.AsType[*payments.Error](payments.CheckKey(key)); is {
		return prepared{}, (*refusal)(wrong)
	}
	normalize(&request)
	route, refused := s.routeOf(request)
	if refused != nil {
		return prepared{}, refused
	}
	if refused := route.validate(request); refused != nil {
		return prepared{}, refused
	}

	queue := queueOf(request)
	submission := store.Submission{
		Payment:      store.Payment{Account: caller.Account, Key: key, Queue: queue, Request: request, LastChain: s.lastChainOf(request), Caller: caller.Name},
		IsOnBehalf:   caller.ownAccount != caller.Account,
		Daily:        store.Spending{Amount: orZero(caller.DailyAmount), Gas: orZero(caller.DailySponsoredGas), Refusals: dailyRefusals},
		AccountDaily: store.Spending{Amount: orZero(caller.accountLimits.DailyAmount), Gas: orZero(caller.accountLimits.DailySponsoredGas)},
	}
	if request.Order != nil {
		submission.Gas = route.gasOf(request.Order, !request.ContractAccount)
	}
	if refused := cmp.Or(route.checkWitnessed(), checkUnjoined(key), s.admit(route, caller, request, now), s.checkRoom(route, caller.Account, queue, now)); refused != nil {
		submission.Refusal = refused
	}
	return prepared{submission, route}, nil
}

// checkUnjoined refuses what a proxy makes of a header that was sent twice, since the retry may have it once.
func checkUnjoined(key string) *refusal {
	if parts := strings.Split(key, ", "); len(parts) > 1 && len(slices.Compact(parts)) == 1 {
		return invalid("idempotency_key", "it repeats %q, as when a proxy joins several %s headers; send one", parts[0], keyHeader)
	}
	return nil
}
