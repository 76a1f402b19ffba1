package api

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/api/index"
)

const (
	// defaultMaxBodyBytes holds the longest list of hashes.
	defaultMaxBodyBytes = webhook.DefaultMaxBodyBytes
	mostBodyBytes       = webhook.MostBodyBytes
	// readsPerBody is in how many parts a body is read from the index, so that both ledgers get a share of it.
	readsPerBody = 16
	// leastEventBytes is under half the size of an event, so readsPerBody reads of one ledger's facts fill a body.
	leastEventBytes = 256

	saveIdleEvery = 10 * time.Second
	// A backlog's progress is not saved after each request, because every commit empties the page caches of SQLite's readers.
	saveBacklogEvery = time.Second
	// listEvery is how many blocks must have become final before a request is made only to list their hashes.
	listEvery = 8
	// relistAfter is twice the age at which a receiver refuses a request.
	relistAfter = 10 * time.Minute
)

// Delivery is the body of a webhook's request.
type Delivery struct {
	Events []Event `json:"events" nullable:"false"`
}

// webhookSender delivers every event to one receiver, in order and at least once. Its queue is a cursor into the index, so it
// can retry for ever and a receiver that is down costs no space. With a new index it starts from the first event.
type webhookSender struct {
	*server
	Webhook
	webhook.Retrier
	receiver *webhook.Receiver
}

func (s *server) newWebhookSender(hook Webhook) (*webhookSender, error) {
	receiver, err := webhook.NewReceiver(hook.URL, hook.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("webhook %s: %w", hook.Name, err)
	}
	w := &webhookSender{server: s, Webhook: hook, receiver: receiver}
	w.Log = s.log.With("webhook", hook.Name)
	s.webhooks = append(s.webhooks, w)
	return w, nil
}

func (w *webhookSender) setting() string { return "webhook " + w.Name }

func (w *webhookSender) load(ctx context.Context) (progress, error) {
	saved, err := w.store.Setting(ctx, w.setting())
	own, old, _ := strings.Cut(saved, "\n")
	if err == nil && old == "" {
		old, err = w.store.Version1Setting(ctx, w.setting())
	}
	takenOver, _ := w.contracts.TakenOver()
	return progress{parsePosition(own, w.contracts, w.now()), parsePosition(old, takenOver, w.now())}, err
}

func (w *webhookSender) save(ctx context.Context, told progress) error {
	return w.store.SaveSetting(ctx, w.setting(), told.position.String()+"\n"+told.version1.String())
}

func (w *webhookSender) run(ctx context.Context) {
	var told progress
	w.Retry(ctx, func() (err error) {
		told, err = w.load(ctx)
		return err
	})
	for saved := w.now(); ctx.Err() == nil; {
		changed, before := w.changed.next(), told
		var sent bool
		if !w.Retry(ctx, func() (err error) {
			told, sent, err = w.step(ctx, told)
			return err
		}) {
			return
		}
		if told == before {
			await(ctx, changed)
		} else if age := w.now().Sub(saved); age > saveIdleEvery || (sent && (!told.wasFull || age >= saveBacklogEvery)) {
			if err := w.save(ctx, told); err != nil && ctx.Err() == nil {
				w.log.Warn("a webhook's progress was not saved, so a restart will repeat events", "webhook", w.Name, "error", err)
			}
			saved = w.now()
		}
	}
}

// step makes at most one request. It reads the index again for every attempt, so that it never sends what a reorg undid while
// the receiver was down.
func (w *webhookSender) step(ctx context.Context, told progress) (next progress, sent bool, err error) {
	if told, err = w.withinRetention(told); err != nil {
		return told, false, err
	}
	out := &outgoing{Body: webhook.Body{MaxBytes: cmp.Or(w.MaxBodyBytes, defaultMaxBodyBytes)}}
	now := w.now() // The request is as old as what it says, however long this process is frozen before it is sent.
	if w.readForWebhook(ctx, func(snapshot *index.Snapshot) error {
		lag := max(w.config.Ashgrove.MaxHeadAge.Duration, w.config.Brindle.MaxHeadAge.Duration) // of another sender
		next = told
		next.refresh(w.store.Losses(), now, relistAfter+lag)
		next.version1.refresh(w.store.Losses(), now, relistAfter+lag)
		out.event = w.newPresenter(snapshot.Tips).event
		return next.advance(snapshot, w.Address, out)
	}) != nil {
		return told, false, nil //nolint:nilerr // The replica is behind, which it reports elsewhere, and the receiver has not failed.
	}
	if out.IsEmpty() {
		return next, false, nil
	}
	if err := w.receiver.Post(ctx, out.Bytes(), now); err != nil {
		return told, false, err
	}
	return next, true, nil
}

// outgoing is the body of a request, as it is filled.
type outgoing struct {
	webhook.Body
	event  func(index.Change) Event
	isFull bool // Something has not fitted.
}

// add reports whether a change fits. The first always does.
func (o *outgoing) add(change index.Change) bool {
	fits := o.Add(o.event(change))
	o.isFull = o.isFull || !fits
	return fits
}
