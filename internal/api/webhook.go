package api

import (
	"bytes"
	"context"
	"crypto/hmac"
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

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/service"
)

const (
	minSecretBytes = 24
	firstBackoff   = 250 * time.Millisecond
	maxBackoff     = time.Minute
	saveIdleEvery  = 10 * time.Second
)

// A receiver must not be able to send a signed request on to another server.
var hookClient = &http.Client{
	Timeout:       15 * time.Second,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Delivery is the body of a webhook's request.
type Delivery struct {
	Events []Event `json:"events" nullable:"false"`
}

// courier takes every event to one receiver, in order and at least once. Its queue is a cursor into the index, so a
// receiver that is down costs no space, and nothing is ever given up on. With a new index it starts from the beginning.
type courier struct {
	*server
	Webhook
	secret   []byte
	failures atomic.Int64
}

func (s *server) newCourier(hook Webhook) (*courier, error) {
	text, err := os.ReadFile(hook.SecretFile)
	if err != nil {
		return nil, fmt.Errorf("webhook %s: %w", hook.Name, err)
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(string(text)), "whsec_"))
	if err != nil || len(secret) < minSecretBytes {
		return nil, fmt.Errorf("webhook %s: the secret must be %d bytes or more in base64, as from `openssl rand -base64 32`", hook.Name, minSecretBytes)
	}
	c := &courier{server: s, Webhook: hook, secret: secret}
	s.couriers = append(s.couriers, c)
	return c, nil
}

func (c *courier) setting() string { return "webhook " + c.Name }

func (c *courier) run(ctx context.Context) {
	cursor := index.Beginning(c.contracts)
	c.persist(ctx, func() error {
		saved, err := c.store.Setting(ctx, c.setting())
		if parsed, bad := index.ParseCursor(saved); bad == nil {
			cursor = parsed
		}
		return err
	})
	for saved := c.now(); ctx.Err() == nil; {
		changed := c.changed.next()
		messages, next, err := c.readEvents(ctx, cursor, c.Address)
		if err != nil || next == cursor {
			await(ctx, changed)
			continue
		}
		if len(messages) > 0 && !c.deliver(ctx, messages) {
			return
		}
		if cursor = next; len(messages) > 0 || c.now().Sub(saved) > saveIdleEvery {
			if err := c.store.SaveSetting(ctx, c.setting(), cursor.String()); err != nil && ctx.Err() == nil {
				c.log.Warn("a webhook's progress was not saved, so a restart will repeat events", "webhook", c.Name, "error", err)
			}
			saved = c.now()
		}
	}
}

// persist tries until it succeeds, ever more slowly, and reports false if ctx ended first.
func (c *courier) persist(ctx context.Context, try func() error) bool {
	defer c.failures.Store(0)
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err == nil
		}
		c.log.Warn("a webhook failed; will retry", "webhook", c.Name, "failures", c.failures.Add(1), "error", err)
		if !service.Sleep(ctx, backoff) {
			return false
		}
	}
}

func (c *courier) deliver(ctx context.Context, messages []message) bool {
	var delivery Delivery
	for _, m := range messages {
		delivery.Events = append(delivery.Events, m.Event)
	}
	body, _ := json.Marshal(delivery) // The replies' types all have a form.
	return c.persist(ctx, func() error { return c.post(ctx, body) })
}

// post signs as the Standard Webhooks specification says, so that its libraries can check the request.
func (c *courier) post(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	digest := sha256.Sum256(body)
	id, timestamp := hex.EncodeToString(digest[:16]), strconv.FormatInt(c.now().Unix(), 10)
	mac := hmac.New(sha256.New, c.secret)
	mac.Write([]byte(id + "." + timestamp + "."))
	mac.Write(body)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))

	response, err := hookClient.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err // The URL may hold a token.
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}
