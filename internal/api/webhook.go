package api

import (
	"bytes"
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
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
)

const (
	minSecretBytes = 24
	firstBackoff   = 250 * time.Millisecond
	maxBackoff     = time.Minute
	saveIdleEvery  = 10 * time.Second
)

// SECURITY: redirects are not followed, so a receiver cannot forward a signed request to another server.
var hookClient = &http.Client{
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
	text, err := os.ReadFile(hook.SecretFile)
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

func (w *webhookSender) run(ctx context.Context) {
	cursor := index.Beginning(w.contracts)
	w.retry(ctx, func() error {
		saved, err := w.store.Setting(ctx, w.setting())
		if parsed, bad := index.ParseCursor(saved); bad == nil {
			cursor = parsed
		}
		return err
	})
	for saved := w.now(); ctx.Err() == nil; {
		changed := w.changed.next()
		messages, next, err := w.readEvents(ctx, cursor, w.Address)
		if err != nil || next == cursor {
			await(ctx, changed)
			continue
		}
		if len(messages) > 0 && !w.deliver(ctx, messages) {
			return
		}
		if cursor = next; len(messages) > 0 || w.now().Sub(saved) > saveIdleEvery {
			if err := w.store.SaveSetting(ctx, w.setting(), cursor.String()); err != nil && ctx.Err() == nil {
				w.log.Warn("a webhook's progress was not saved, so a restart will repeat events", "webhook", w.Name, "error", err)
			}
			saved = w.now()
		}
	}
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

func (w *webhookSender) deliver(ctx context.Context, messages []message) bool {
	var delivery Delivery
	for _, m := range messages {
		delivery.Events = append(delivery.Events, m.Event)
	}
	body, _ := json.Marshal(delivery) // These types always encode.
	return w.retry(ctx, func() error { return w.post(ctx, body) })
}

// post sends one request, signed according to the Standard Webhooks specification.
func (w *webhookSender) post(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	digest := sha256.Sum256(body)
	id, now := hex.EncodeToString(digest[:16]), w.now()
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
