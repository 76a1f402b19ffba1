package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

// A request that keeps failing is set aside, if its Source is a Keeper. So are all later events of its subjects.
// The others go on, and what is aside is tried again beside them.

const (
	// A request is set aside after so many failures, or after fewer that took so long.
	failuresBeforeAside, failingBeforeAside = 5, 10 * time.Second
	// mostAsideInARow is the number of requests after which, with none taken, the receiver counts as down. The usual backoff then applies.
	mostAsideInARow = 128

	asideEvery      = time.Second
	leastAsideWidth = 16
)

// Kept is a request that is set aside.
type Kept struct {
	Place    int64 // set by the Keeper
	Subjects []string
	Request  []byte
}

// Keeper is a Source whose rounds have DoneExcept.
type Keeper interface {
	// Due returns some of the requests that are due to be tried again, and that share no subject with an earlier one.
	Due(ctx context.Context, most int) ([]Kept, error)
	// Tried forgets the requests at some places, and puts off those at others.
	Tried(ctx context.Context, taken, failed []int64) error
}

// mayBeItsFault reports whether an error can be due to a request's own events. Those can crash or hang the receiver too.
func mayBeItsFault(err error) bool {
	refused, _ := errors.AsType[refusal](err)
	step, isNetwork := errors.AsType[*net.OpError](err)
	return err != nil && refused.retryAfter == 0 && refused.status != http.StatusTooManyRequests && (!isNetwork || step.Op != "dial")
}

// begin makes a round's requests. Events that are behind share none with another subject, which would then wait for theirs.
func (s *Sender) begin(round Round) {
	free, behind := Round{Salt: round.Salt}, map[string][]Event{}
	for _, event := range round.Events {
		if event.IsBehind {
			behind[event.Subject] = append(behind[event.Subject], event)
		} else {
			free.Events = append(free.Events, event)
		}
	}
	s.round, s.pending, s.aside = &round, s.config.pack(free), nil
	for _, events := range behind {
		s.aside = append(s.aside, s.config.pack(Round{Salt: round.Salt, Events: events})...)
	}
}

// setAside reports whether it has set any aside, so that the rest need not wait long.
// Soon after another, one failure is enough, or many such requests would hold up the rest for hours.
func (s *Sender) setAside() (mayGoOn bool) {
	if s.round.DoneExcept == nil || s.config.Connections == 1 {
		return false
	}
	isHeld := map[string]bool{}
	s.pending = slices.DeleteFunc(s.pending, func(r *request) bool {
		isDue := r.failures >= failuresBeforeAside || r.failing >= failingBeforeAside || r.failures > 0 && time.Since(s.asideAt) < maxBackoff
		if !isDue && !slices.ContainsFunc(r.Subjects, func(subject string) bool { return isHeld[subject] }) {
			return false
		}
		for _, subject := range r.Subjects {
			isHeld[subject] = true
		}
		s.log.Warn("a request is set aside and will be tried again; other events go on", "id", r.ID)
		s.aside, s.asideAt = append(s.aside, r), time.Now()
		mayGoOn = s.asideInARow.Add(1) <= mostAsideInARow
		return true
	})
	return mayGoOn
}

// finish records that the receiver has all of the round that is not aside.
func (s *Sender) finish(ctx context.Context) error {
	if s.round.DoneExcept == nil {
		return s.round.Done(ctx)
	}
	kept := make([]Kept, len(s.aside))
	for i, r := range s.aside {
		text, _ := json.Marshal(r) // Requests always encode.
		kept[i] = Kept{Subjects: r.Subjects, Request: text}
	}
	return s.round.DoneExcept(ctx, kept)
}

// retryAside runs until ctx ends. It takes at most half of the connections, so requests that time out delay no others.
func (s *Sender) retryAside(ctx context.Context, keeper Keeper) {
	for width, wait := leastAsideWidth, time.Duration(0); service.Sleep(ctx, max(wait, time.Millisecond)); {
		width = min(width, max(s.config.Connections/2, 1))
		taken, err := s.retrySome(ctx, keeper, width)
		if err != nil && ctx.Err() == nil {
			s.log.Warn("requests that are set aside still fail", "error", err)
		}
		if wait = min(retryAfter(err), maxRetryAfter); taken == 0 {
			wait = max(wait, asideEvery)
		}
		width = max(2*taken, leastAsideWidth)
	}
}

// retrySome returns the failure that asks for the longest wait.
func (s *Sender) retrySome(ctx context.Context, keeper Keeper, most int) (_ int, failure error) {
	due, err := keeper.Due(ctx, most)
	if err != nil || len(due) == 0 {
		return 0, err
	}
	var sending sync.WaitGroup
	failures := make([]error, len(due))
	for i := range due {
		sending.Go(func() { failures[i] = s.retry(ctx, due[i]) })
	}
	sending.Wait()
	var taken, failed []int64
	for i, err := range failures {
		if err == nil {
			taken = append(taken, due[i].Place)
		} else if failed = append(failed, due[i].Place); failure == nil || retryAfter(err) > retryAfter(failure) {
			failure = err
		}
	}
	return len(taken), errors.Join(failure, keeper.Tried(ctx, taken, failed))
}

// retry divides a request that is over max_body_bytes, which may have been lowered for its sake.
func (s *Sender) retry(ctx context.Context, kept Kept) error {
	var whole request
	if err := json.Unmarshal(kept.Request, &whole); err != nil {
		return err
	}
	if len(whole.Body) <= s.config.MaxBodyBytes || len(whole.Subjects) == 1 {
		return s.attempt(ctx, &whole, nil)
	}
	var body struct{ Events []json.RawMessage }
	if err := json.Unmarshal(whole.Body, &body); err != nil {
		return err
	}
	again := Round{Salt: whole.ID}
	for i, event := range body.Events {
		again.Events = append(again.Events, Event{Subject: whole.Subjects[i], JSON: event})
	}
	for _, part := range s.config.pack(again) {
		if err := s.attempt(ctx, part, nil); err != nil {
			return err
		}
	}
	return nil
}
