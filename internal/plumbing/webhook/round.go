package webhook

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

const bodyStart, bodyEnd = `{"events":[`, `]}`

// ErrOutdated is what a round's Check returns once its events are no longer true. The rest of the round is dropped.
var ErrOutdated = errors.New("the events are no longer true")

// Event is one element of a request's list.
type Event struct {
	// Subject is what the event is about. One subject's events arrive in order. An event with no subject keeps its place among all.
	Subject string
	JSON    json.RawMessage
	// IsBehind means that an earlier event of its subject was set aside when the round began.
	IsBehind bool
}

// NewEvent encodes a value.
func NewEvent(subject string, value any) Event {
	text, _ := json.Marshal(value) // Events always encode.
	return Event{Subject: subject, JSON: text}
}

// Round is the events that are sent between two saves of a webhook's position. The same Salt and Events always make the
// same requests, with the same IDs.
type Round struct {
	// Salt tells this round from another with the same events, which a receiver must not take for a retry.
	Salt   string
	Events []Event
	// Check, if it is set, is called before each attempt, from any goroutine. An error keeps the request back.
	Check func(context.Context) error
	// Done records that the receiver has all the events.
	Done func(context.Context) error
	// DoneExcept, if it is set, takes the place of Done, and also keeps the requests that are set aside. Every event must then have a subject.
	DoneExcept func(ctx context.Context, aside []Kept) error
	// Overdue, with DoneExcept, is the time from which any failure sets the rest of the round aside, so that its source need not keep it.
	Overdue time.Time
}

// Source is a webhook's queue.
type Source interface {
	// Next returns the round that was begun and not finished, even by another process. If there is none, it records and returns
	// a new one of up to about most events. A round without events means that there is nothing to send.
	Next(ctx context.Context, most int) (Round, error)
}

// request is one message, in the specification's terms.
type request struct {
	// ID and Body are set by joined. Until then it only points to its events, which many webhooks' requests share.
	ID       string
	Body     []byte
	Subjects []string
	parts    []json.RawMessage
	size     int
	salt     string
	// IsDivided means that the receiver has taken some of its subjects alone. Body has the others, and is never sent whole.
	IsDivided bool `json:",omitempty"`
	// waits means that it is sent only once all earlier requests have been taken.
	waits   bool
	isTaken bool
	// These count and time the attempts whose failure may be its own fault.
	failures int
	failing  time.Duration
}

// joined returns a copy that has its ID and Body.
func (r *request) joined() *request {
	whole := &request{ID: r.ID, Body: r.Body, Subjects: r.Subjects, IsDivided: r.IsDivided}
	if whole.Body == nil {
		whole.Body = append(make([]byte, 0, r.size), bodyStart...)
		for _, part := range r.parts {
			whole.Body = append(append(whole.Body, part...), ',')
		}
		whole.Body = append(whole.Body[:len(whole.Body)-1], bodyEnd...)
	}
	if whole.ID == "" {
		whole.ID = messageID(r.salt, whole.Body)
	}
	return whole
}

// pack divides a round into requests.
func (c *Config) pack(round Round) (requests []*request) {
	var last *request
	var nextWaits bool
	makeRoom := func(bytes int, waits bool) {
		if last == nil || last.size+bytes > c.MaxBodyBytes {
			last = &request{size: len(bodyStart) + len(bodyEnd) - len(","), salt: fmt.Sprintln(round.Salt, len(requests)), waits: waits || nextWaits}
			requests, nextWaits = append(requests, last), false
		}
	}
	for _, group := range c.group(round.Events) {
		for i, event := range group {
			if i == 0 {
				makeRoom(sizeOf(group...), false)
			} else {
				makeRoom(sizeOf(event), true)
			}
			last.Subjects, last.parts, last.size = append(last.Subjects, event.Subject), append(last.parts, event.JSON), last.size+sizeOf(event)
			if event.Subject == "" {
				last.waits, nextWaits = true, true
			}
		}
	}
	return requests
}

// group brings each subject's events together, so that they share a request and no request has to wait for another.
// It moves nothing past an event that has no subject, and nothing at all if there is one connection.
func (c *Config) group(events []Event) (groups [][]Event) {
	places, groups := make(map[string]int, len(events)), make([][]Event, 0, len(events))
	for i, event := range events {
		if event.Subject == "" || c.Connections == 1 {
			clear(places)
		}
		if place, isKnown := places[event.Subject]; isKnown {
			groups[place] = append(groups[place], event)
		} else {
			places[event.Subject], groups = len(groups), append(groups, events[i:i+1:i+1])
		}
	}
	return groups
}

func sizeOf(events ...Event) (bytes int) {
	for _, event := range events {
		bytes += len(",") + len(event.JSON)
	}
	return bytes
}
