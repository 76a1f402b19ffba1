package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"
)

// A request that keeps failing is set aside, if its Source is a Keeper. So are all later events of its subjects.
// The others go on, and what is aside is tried again beside them.

const (
	// A request is set aside after so many failures, or after fewer that took so long.
	failuresBeforeAside, failingBeforeAside = 5, 10 * time.Second
	// mostAsideInARow is the number of requests after which, with none taken, the receiver counts as down. The usual backoff then applies.
	mostAsideInARow = 128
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
	// Shrink puts what is left of a request in its place. Its other subjects no longer wait for it.
	Shrink(ctx context.Context, rest Kept) error
	// Hasten makes those due that Tried has put off.
	Hasten(ctx context.Context) error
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
	} else if overdue := s.round.Overdue; !overdue.IsZero() && s.now().After(overdue) {
		s.aside, s.pending = append(s.aside, s.pending...), nil
		s.asideInARow.Add(1)
		return true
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
		s.log.Warn("a request is set aside and will be tried again; other events go on", "id", r.joined().ID)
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
		kept[i] = r.kept(0)
	}
	return s.round.DoneExcept(ctx, kept)
}

func (r *request) kept(place int64) Kept {
	text, _ := json.Marshal(r.joined()) // Requests always encode.
	return Kept{Place: place, Subjects: r.Subjects, Request: text}
}
