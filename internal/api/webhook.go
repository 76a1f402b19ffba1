package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"trestle.example/trestle/internal/fsutil"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
)

const (
	// defaultMaxBodyBytes is well under the 100 kB that Express takes by default, and holds the longest list of hashes.
	defaultMaxBodyBytes = 64 << 10
	mostBodyBytes       = 4 << 20
	// readsPerBody is in how many parts a body is read from the index, so that both ledgers get a share of it.
	readsPerBody = 16
	// leastEventBytes is under half the size of an event, so readsPerBody reads of one ledger's facts fill a body.
	leastEventBytes = 256

	minSecretBytes = 24
	firstBackoff   = 250 * time.Millisecond
	maxBackoff     = time.Minute
	saveIdleEvery  = 10 * time.Second
	// listEvery is how many blocks must have become final before a request is made only to list their hashes.
	listEvery = 8
	// relistAfter is twice the age at which a receiver refuses a request.
	relistAfter = 10 * time.Minute
)

// SECURITY: redirects are not followed, so a receiver cannot forward a signed request to another server.
var hookClient = &http.Client{
	Transport:     http.DefaultTransport.(*http.Transport).Clone(), // Nothing else can then close its connections.
	Timeout:       15 * time.Second,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Delivery is the body of a webhook's request.
type Delivery struct {
	Events []Event `json:"events" nullable:"false"`
}

// webhookSender delivers every event to one receiver, in order and at least once. Its queue is a cursor into the index, so it
// can retry for ever and a receiver that is down costs no space. With a new index it starts from the first event.
type webhookSender struct {
	*server
	Webhook
	signer   *standardwebhooks.Webhook
	failures atomic.Int64
}

func (s *server) newWebhookSender(hook Webhook) (*webhookSender, error) {
	text, err := fsutil.ReadText(hook.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("webhook %s: %w", hook.Name, err)
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), "whsec_"))
	if err != nil || len(secret) < minSecretBytes {
		return nil, fmt.Errorf("webhook %s: the secret must be %d bytes or more in base64, as from `openssl rand -base64 32`", hook.Name, minSecretBytes)
	}
	w := &webhookSender{server: s, Webhook: hook}
	w.signer, _ = standardwebhooks.NewWebhookRaw(secret) // This fails only for an empty secret.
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
	w.retry(ctx, func() (err error) {
		told, err = w.load(ctx)
		return err
	})
	for saved := w.now(); ctx.Err() == nil; {
		changed, before := w.changed.next(), told
		var sent bool
		if !w.retry(ctx, func() (err error) {
			told, sent, err = w.step(ctx, told)
			return err
		}) {
			return
		}
		if told == before {
			await(ctx, changed)
		} else if sent || w.now().Sub(saved) > saveIdleEvery {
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
	out := &outgoing{maxBytes: cmp.Or(w.MaxBodyBytes, defaultMaxBodyBytes)}
	now := w.now() // The request is as old as what it says, however long this process is frozen before it is sent.
	if w.read(ctx, func(snapshot *index.Snapshot) error {
		lag := max(w.config.Ashgrove.MaxHeadAge.Duration, w.config.Brindle.MaxHeadAge.Duration) // of another sender
		next = told
		next.refresh(w.store.Losses(), now, relistAfter+lag)
		next.version1.refresh(w.store.Losses(), now, relistAfter+lag)
		out.event = func(change index.Change) Event { return w.event(change, snapshot.Tips) }
		return next.advance(snapshot, w.Address, out)
	}) != nil {
		return told, false, nil //nolint:nilerr // The replica is behind, which it reports elsewhere, and the receiver has not failed.
	}
	if len(out.events) == 0 {
		return next, false, nil
	}
	if err := w.post(ctx, out.body(), now); err != nil {
		return told, false, err
	}
	return next, true, nil
}

// outgoing is the body of a request, as it is filled.
type outgoing struct {
	maxBytes int
	event    func(index.Change) Event
	events   [][]byte
	bytes    int
	isFull   bool // Something has not fitted.
}

// A Delivery in JSON.
const deliveryStart, deliveryEnd = `{"events":[`, `]}`

// add reports whether a change fits. The first always does.
func (o *outgoing) add(change index.Change) bool {
	text, _ := json.Marshal(o.event(change)) // These types always encode.
	if len(o.events) > 0 && len(deliveryStart)+o.bytes+len(text)+len(deliveryEnd) > o.maxBytes {
		o.isFull = true
		return false
	}
	o.events, o.bytes = append(o.events, text), o.bytes+len(text)+len(",")
	return true
}

func (o *outgoing) body() []byte {
	return slices.Concat([]byte(deliveryStart), bytes.Join(o.events, []byte(",")), []byte(deliveryEnd))
}

// retry calls try with exponential backoff until it succeeds. It returns false if ctx ends first.
func (w *webhookSender) retry(ctx context.Context, try func() error) bool {
	defer w.failures.Store(0)
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		w.log.Warn("a webhook failed; will retry", "webhook", w.Name, "failures", w.failures.Add(1), "error", err)
		if !service.Sleep(ctx, backoff) {
			return false
		}
	}
}

// post sends one request, signed according to the Standard Webhooks specification.
func (w *webhookSender) post(ctx context.Context, body []byte, now time.Time) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	digest := sha256.Sum256(body)
	id := hex.EncodeToString(digest[:16])
	signature, _ := w.signer.Sign(id, now, body) // Signing with an HMAC cannot fail.
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)

	response, err := hookClient.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err // The URL may hold a token.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // Draining the body lets the connection be reused.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}
