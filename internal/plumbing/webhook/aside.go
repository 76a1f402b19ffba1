package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"
)

// A request that the receiver keeps refusing is set aside, if the round allows that. So are all later events of its subjects.
// The others go on, and what is aside is tried again in its order.

const (
	refusalsBeforeAside = 5
	// mostAside is the number of requests at which no further refusal is set aside. The receiver then refuses more than a few events.
	mostAside = 128
)

// mayBeItsFault reports whether an error can be due to a request's own events.
func mayBeItsFault(err error) bool {
	refused, isRefusal := errors.AsType[refusal](err)
	return isRefusal && refused.retryAfter == 0 && refused.status != http.StatusTooManyRequests && refused.status <= http.StatusInternalServerError
}

type subjects map[string]bool

func (s subjects) add(requests ...*request) subjects {
	for _, r := range requests {
		for _, subject := range r.Subjects {
			s[subject] = true
		}
	}
	return s
}

func (s subjects) holdUp(r *request) bool {
	return slices.ContainsFunc(r.Subjects, func(subject string) bool { return s[subject] })
}

// begin makes a round's requests.
func (s *Sender) begin(round Round) error {
	var aside []*request
	if len(round.Aside) > 0 {
		if err := json.Unmarshal(round.Aside, &aside); err != nil {
			return err
		}
	}
	aside, err := s.config.refit(aside)
	if err != nil {
		return err
	}
	held, free, behind := subjects{}.add(aside...), Round{Salt: round.Salt}, Round{Salt: round.Salt}
	for _, event := range round.Events {
		if held[event.Subject] {
			behind.Events = append(behind.Events, event)
		} else {
			free.Events = append(free.Events, event)
		}
	}
	s.round, s.pending, s.aside = &round, s.config.pack(free), append(aside, s.config.pack(behind)...)
	return nil
}

// refit divides the requests that are over max_body_bytes, which may have been lowered for their sake.
func (c *Config) refit(requests []*request) (fitting []*request, _ error) {
	for _, r := range requests {
		if len(r.Body) <= c.MaxBodyBytes || len(r.Subjects) == 1 {
			fitting = append(fitting, r)
			continue
		}
		var body struct{ Events []json.RawMessage }
		if err := json.Unmarshal(r.Body, &body); err != nil {
			return nil, err
		}
		again := Round{Salt: r.ID}
		for i, event := range body.Events {
			again.Events = append(again.Events, Event{r.Subjects[i], event})
		}
		fitting = append(fitting, c.pack(again)...)
	}
	return fitting, nil
}

// setAside waits for only one refusal while other requests are aside, or many would hold up the rest for hours.
func (s *Sender) setAside() {
	if s.round.DoneExcept == nil || s.config.Connections == 1 {
		return
	}
	held := subjects{}
	s.pending = slices.DeleteFunc(s.pending, func(r *request) bool {
		isDue := r.refusals >= refusalsBeforeAside || (r.refusals > 0 && len(s.aside) > 0)
		if !held.holdUp(r) && (!isDue || len(s.aside) >= mostAside) {
			return false
		}
		s.log.Warn("a request is set aside and will be tried again; other events go on", "id", r.ID)
		s.aside, held, s.backoff = append(s.aside, r), held.add(r), 0
		return true
	})
}

func (s *Sender) isAsideDue() bool { return !time.Now().Before(s.asideDue) }

// sendAside tries each request that no earlier one holds up, if that is due. It fails only if the receiver does as a whole.
func (s *Sender) sendAside(ctx context.Context) (failure error) {
	if len(s.aside) == 0 || !s.isAsideDue() {
		return nil
	}
	held := subjects{}
	s.aside = slices.DeleteFunc(s.aside, func(r *request) bool {
		if failure == nil && !held.holdUp(r) {
			switch err := s.attempt(ctx, r); {
			case err == nil:
				return true
			case mayBeItsFault(err):
				s.log.Warn("a webhook still refuses a request that is set aside", "id", r.ID, "error", err)
			default:
				failure = err
			}
		}
		held.add(r)
		return false
	})
	if s.asideBackoff = min(max(2*s.asideBackoff, firstBackoff<<refusalsBeforeAside), maxBackoff); len(s.aside) == 0 {
		s.asideBackoff = 0
	}
	s.asideDue = time.Now().Add(s.asideBackoff)
	return failure
}

// finish records that the receiver has all of the round that is not aside.
func (s *Sender) finish(ctx context.Context) error {
	if s.round.DoneExcept == nil {
		return s.round.Done(ctx)
	}
	var aside []byte
	if len(s.aside) > 0 {
		aside, _ = json.Marshal(s.aside) // Requests always encode.
	}
	return s.round.DoneExcept(ctx, aside)
}
