package load

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/record"
)

const (
	eventsPerPage = 1_000
	listenPause   = 100 * time.Millisecond
)

// expectEvents gives each request a place for its events, before the clock starts.
func (c *company) expectEvents() {
	c.events = make(map[string]*record.Events, len(c.requests))
	for i := range c.requests {
		r := &c.requests[i]
		r.exchange.Events = &record.Events{}
		c.events[c.key(r)] = r.exchange.Events
	}
}

// listen follows the gateway's events as they appear, so that the record has what it said just before each fault.
// Once `over` is closed, it reads to the last event and returns.
func (b *bookkeeper) listen(ctx context.Context, over <-chan struct{}) error {
	var accounts errgroup.Group
	for account := range b.cursors {
		accounts.Go(func() error { return b.listenTo(ctx, account, over) })
	}
	return accounts.Wait()
}

func (b *bookkeeper) listenTo(ctx context.Context, account int, over <-chan struct{}) error {
	for after, isLast := int64(0), false; ; {
		var got struct {
			Events []struct {
				Number  int64    `json:"number"`
				Payment reported `json:"payment"`
			} `json:"events"`
		}
		askedAt := time.Since(b.start)
		if _, err := b.get(ctx, account, fmt.Sprintf("/v1/events?after=%d&limit=%d", after, eventsPerPage), &got); err != nil {
			return err
		}
		for _, event := range got.Events {
			if event.Number <= after {
				return fmt.Errorf("event %d was listed after event %d", event.Number, after)
			}
			after = event.Number
			if heard := b.events[event.Payment.Key]; heard != nil {
				heard.Add(event.Payment.statement(askedAt))
			}
		}
		if len(got.Events) == eventsPerPage {
			continue
		}
		if isLast {
			return nil
		}
		select {
		case <-over:
			isLast = true
		default:
			service.Sleep(ctx, listenPause*time.Duration(1+len(b.cursors)/10))
		}
	}
}
