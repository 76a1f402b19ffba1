package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

// saveIdleEvery spaces out the saves of a position that moves without events, because every commit empties the page caches of SQLite's readers.
const saveIdleEvery = 10 * time.Second

// Delivery is the body of a webhook's request.
type Delivery struct {
	Events []Event `json:"events" nullable:"false"`
}

// webhookSource is the webhook.Source of one receiver. Its queue is a cursor into the index, so a receiver that is down costs only
// the space of one round. With a new index it starts from the first event.
type webhookSource struct {
	*server
	Webhook
	sender *webhook.Sender

	// told is what the receiver has taken. It is nil until it has been loaded.
	told    atomic.Pointer[progress]
	savedAt time.Time
	// news is closed once the index has changed since a read that found nothing. It is nil if there may be more to read.
	news <-chan struct{}
}

func (s *server) newWebhookSource(hook Webhook, registry prometheus.Registerer) (*webhookSource, error) {
	// With 256, a receiver that takes 500 ms keeps up with peak. That is left to the operator, because a receiver that relies on
	// all events arriving in order could credit wrongly. See journal/webhooks.md.
	hook.Connections = cmp.Or(hook.Connections, 1)
	sender, err := webhook.NewSender(hook.Config, "api", func() time.Time { return s.now() }, s.log, registry)
	if err != nil {
		return nil, err
	}
	w := &webhookSource{server: s, Webhook: hook, sender: sender}
	s.webhooks = append(s.webhooks, w)
	return w, nil
}

// Next implements webhook.Source.
func (w *webhookSource) Next(ctx context.Context, most int) (webhook.Round, error) {
	if w.told.Load() == nil {
		told, text, err := w.load(ctx)
		if err != nil {
			return webhook.Round{}, err
		}
		w.told.Store(&told)
		if begun, err := parseRound(text); err == nil {
			return w.offer(begun, w.parseProgress(begun.To, begun.Version1To)), nil
		} else if text != "" {
			w.log.Warn("a webhook's unfinished requests are unreadable, so their events get new requests", "webhook", w.Name, "error", err)
		}
	}
	for w.hasNews() {
		news, told := w.changed.next(), *w.told.Load()
		round, next, err := w.readRound(ctx, told, most)
		switch {
		case err != nil:
			return webhook.Round{}, err
		case len(round.Events) > 0:
			return w.offer(round, next), w.save(ctx, told, round.String())
		case next == told:
			w.news = news
		case w.now().Sub(w.savedAt) > saveIdleEvery:
			err = w.save(ctx, next, "")
		}
		if w.told.Store(&next); err != nil {
			return webhook.Round{}, err
		}
	}
	return webhook.Round{}, nil
}

func (w *webhookSource) hasNews() bool {
	select {
	case <-w.news:
		w.news = nil
	default:
	}
	return w.news == nil
}

// readRound returns the next events, and the progress after them.
func (w *webhookSource) readRound(ctx context.Context, told progress, most int) (round storedRound, next progress, err error) {
	if next, err = w.withinRetention(told); err != nil {
		return round, told, err
	}
	var events []Event
	if w.readForWebhook(ctx, func(snapshot *index.Snapshot) error {
		lag := max(w.config.Ashgrove.MaxHeadAge.Duration, w.config.Brindle.MaxHeadAge.Duration) // of another sender
		next.refresh(w.store.Losses(), w.now(), relistAfter+lag)
		next.version1.refresh(w.store.Losses(), w.now(), relistAfter+lag)
		out := &outgoing{most: most}
		err := next.advance(snapshot, w.Address, out)
		presenter := w.newPresenter(snapshot.Tips)
		for _, change := range out.changes {
			events = append(events, presenter.event(change))
			if basis := &round.Bases[change.Side]; basis.Facts == 0 && err == nil {
				basis.Block = snapshot.Tips[change.Side].Number
				basis.Facts, err = snapshot.Fingerprint(change.Side, basis.Block)
			}
		}
		return err
	}) != nil {
		return storedRound{}, told, nil //nolint:nilerr // The replica is behind, which it reports elsewhere, and the receiver has not failed.
	}
	round.Salt, round.To, round.Version1To = rand.Text(), next.position.String(), next.version1.String()
	for i := range events {
		round.Events = append(round.Events, webhook.NewEvent(subjectOf(&events[i]), &events[i]))
	}
	return round, next, nil
}

// subjectOf gives an event with hashes no subject, because it voids or restores the events before it.
func subjectOf(event *Event) string {
	if event.Transfer == nil {
		return ""
	}
	return cmp.Or(event.Transfer.ID, event.ID) // A transfer that a reorg has dropped has no ID.
}

// offer returns a round as the sender takes it.
func (w *webhookSource) offer(round storedRound, next progress) webhook.Round {
	return webhook.Round{
		Salt: round.Salt, Events: round.Events,
		Check: func(ctx context.Context) error { return w.check(ctx, round.Bases) },
		Done: func(ctx context.Context) error {
			w.told.Store(&next)
			return w.save(ctx, next, "")
		},
	}
}

var errCannotCheck = errors.New("this replica is behind, so it cannot tell whether the events are still true")

// check keeps a request back while the replica cannot tell that its events are still true, and for good once a reorg has undone any.
func (w *webhookSource) check(ctx context.Context, bases [2]basis) error {
	var verdict error
	err := w.read(ctx, func(snapshot *index.Snapshot) error {
		for side, basis := range bases {
			switch facts, err := snapshot.Fingerprint(protocol.Side(side), basis.Block); {
			case err != nil:
				return err
			case basis.Facts == 0:
			case snapshot.Behind[side]:
				verdict = errCannotCheck
			case facts != basis.Facts:
				verdict = webhook.ErrOutdated
			}
		}
		return nil
	})
	if err != nil {
		return errors.Join(errCannotCheck, err)
	}
	if errors.Is(verdict, webhook.ErrOutdated) { // The receiver may have a part of the round, which the next list of hashes voids.
		told := *w.told.Load()
		told.reviewed = [2]bool{}
		w.told.Store(&told)
	}
	return verdict
}

// lag returns the age of the oldest block whose events the receiver has yet to take.
func (w *webhookSource) lag(ctx context.Context) (lag time.Duration, _ error) {
	told := w.told.Load()
	if told == nil {
		return 0, nil
	}
	err := w.read(ctx, func(snapshot *index.Snapshot) error {
		for side, point := range told.cursor {
			if since, err := snapshot.UnreadSince(protocol.Side(side), point); err != nil {
				return err
			} else if since != 0 {
				lag = max(lag, w.now().Sub(index.Clock(since)))
			}
		}
		return nil
	})
	return lag, err
}
