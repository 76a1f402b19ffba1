package intake

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"trestle.example/trestle/client/payments"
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
		return payments.Payment{}, refused
	}
	submission, refused := s.prepare(callerOf(ctx), keyed, time.Now())
	if refused != nil {
		return payments.Payment{}, refused
	}
	accepted, err := s.Store.Accept(ctx, []store.Submission{submission})
	if err != nil {
		return payments.Payment{}, err
	}
	return accepted[0].Payment, accepted[0].Err
}

func (s *Server) createMany(ctx context.Context, input *manyInput) (payments.Results, error) {
	var many struct {
		Payments []jsontext.Value `json:"payments"`
	}
	if refused := decode(input.RawBody, &many, asEnvelope); refused != nil {
		return payments.Results{}, refused
	}
	if len(many.Payments) == 0 {
		return payments.Results{}, invalid("payments", "at least one payment is required")
	}

	results, now := make([]payments.Result, len(many.Payments)), time.Now()
	var submissions []store.Submission
	var places []*payments.Result
	for i, raw := range many.Payments {
		if submission, refused := s.prepareRaw(callerOf(ctx), raw, now); refused != nil {
			results[i].Error = refused.wire()
		} else {
			submissions, places = append(submissions, submission), append(places, &results[i])
		}
	}
	accepted, err := s.Store.Accept(ctx, submissions)
	if err != nil {
		return payments.Results{}, err
	}
	for i, one := range accepted {
		if one.Err != nil {
			places[i].Error = s.explain(one.Err).wire()
		} else {
			places[i].Payment = &one.Payment
		}
	}
	return payments.Results{Results: results}, nil
}

func (s *Server) prepareRaw(caller *APIKey, raw jsontext.Value, now time.Time) (store.Submission, *refusal) {
	if len(raw) > maxOneBytes {
		return store.Submission{}, refuse(payments.TooLarge, "", "one payment may have %d bytes", maxOneBytes)
	}
	var keyed payments.Keyed
	if refused := decode(raw, &keyed, strictly); refused != nil {
		return store.Submission{}, refused
	}
	return s.prepare(caller, keyed, now)
}

// prepare checks a request, as far as that can be done without the database.
func (s *Server) prepare(caller *APIKey, keyed payments.Keyed, now time.Time) (store.Submission, *refusal) {
	key, request := keyed.IdempotencyKey, keyed.Request
	if refused := caller.require(scopeOf(request)); refused != nil {
		return store.Submission{}, refused
	}
	if wrong, is := errors.AsType[*payments.Error](payments.CheckKey(key)); is {
		return store.Submission{}, (*refusal)(wrong)
	}
	normalize(&request)
	if refused := s.validate(request); refused != nil {
		return store.Submission{}, refused
	}

	queue := queueOf(request)
	submission := store.Submission{
		Payment: store.Payment{Key: key, Queue: queue, Request: request, Caller: caller.Name},
		Daily:   store.Spending{Amount: orZero(caller.DailyAmount), Gas: orZero(caller.DailySponsoredGas), Refusals: dailyRefusals},
	}
	if request.Order != nil {
		submission.Gas = request.Order.SponsoredGas(!request.ContractAccount)
	}
	if refused := cmp.Or(s.checkWitnessed(), checkUnjoined(key), s.admit(caller, request, now), s.checkRoom(queue, now)); refused != nil {
		submission.Refusal = refused
	}
	return submission, nil
}

// checkUnjoined refuses what a proxy makes of a header that was sent twice, since the retry may have it once.
func checkUnjoined(key string) *refusal {
	if parts := strings.Split(key, ", "); len(parts) > 1 && len(slices.Compact(parts)) == 1 {
		return invalid("idempotency_key", "it repeats %q, as when a proxy joins several %s headers; send one", parts[0], keyHeader)
	}
	return nil
}
