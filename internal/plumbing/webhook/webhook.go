// Package webhook delivers events as the Standard Webhooks specification describes. A service supplies a Source, and a Sender
// packs, signs, orders and retries the requests.
package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/outbound"
)

const (
	timeout        = 15 * time.Second
	minSecretBytes = 24
	secretPrefix   = "whsec_"
)

// Receiver is a URL, with the secrets that sign what is sent to it. It is safe for concurrent use.
type Receiver struct {
	url     string
	signers []*standardwebhooks.Webhook
	client  *http.Client
}

// NewSecret returns a random one, as the specification writes it.
func NewSecret() string {
	secret := make([]byte, 32)
	_, _ = rand.Read(secret) // It never fails.
	return secretPrefix + base64.StdEncoding.EncodeToString(secret)
}

// NewReceiver reads the secrets. Every request is signed with each of them, so that one can replace another without a gap.
func NewReceiver(url string, secretFiles ...string) (*Receiver, error) {
	r := newReceiver(url, false)
	for _, file := range secretFiles {
		if err := r.readSecret(file); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func newReceiver(url string, isOnlyPublic bool) *Receiver {
	r := &Receiver{url: url, client: outbound.NewClient(func(t *http.Transport) {
		if t.MaxIdleConnsPerHost = mostConnections; isOnlyPublic {
			outbound.OnlyPublic(t)
		}
	})}
	r.client.Timeout = timeout
	return r
}

func (r *Receiver) readSecret(file string) error {
	text, err := fsutil.ReadSecretText(file)
	if err == nil && (text == "" || r.addSecret(text) != nil) {
		return fmt.Errorf("%w, and that of %s is not", errSecret, file)
	}
	return err
}

var errSecret = fmt.Errorf("the secret must be %d bytes or more in base64, as from `openssl rand -base64 32`", minSecretBytes)

// addSecret does nothing if it is given no text.
func (r *Receiver) addSecret(text string) error {
	if text == "" {
		return nil
	}
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(text, secretPrefix))
	if err != nil || len(secret) < minSecretBytes {
		return errSecret
	}
	signer, _ := standardwebhooks.NewWebhookRaw(secret) // This fails only for an empty secret.
	r.signers = append(r.signers, signer)
	return nil
}

// Ask sends JSON once, and returns the answer, which the caller closes. Each question has an ID of its own, since a receiver may
// give its stored answer to an ID that it knows, and the answer to the same body can change.
func (r *Receiver) Ask(ctx context.Context, body []byte, now time.Time) (answer io.ReadCloser, _ error) {
	return r.post(ctx, messageID(rand.Text(), body), body, now)
}

func messageID(salt string, body []byte) string {
	digest := sha256.New()
	digest.Write([]byte(salt))
	digest.Write(body)
	return hex.EncodeToString(digest.Sum(nil)[:16])
}

func (r *Receiver) post(ctx context.Context, id string, body []byte, now time.Time) (answer io.ReadCloser, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	signatures := make([]string, len(r.signers))
	for i, signer := range r.signers {
		signatures[i], _ = signer.Sign(id, now, body) // Signing with an HMAC cannot fail.
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))

	response, err := r.client.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return nil, withURL.Err // The URL may hold a token.
	}
	if response.StatusCode/100 != 2 {
		drain(response.Body)
		return nil, refusal{response.StatusCode, parseRetryAfter(response.Header.Get("Retry-After"), now)}
	}
	return response.Body, nil
}

// drain lets the connection be reused.
func drain(body io.ReadCloser) {
	defer body.Close()
	_, _ = io.CopyN(io.Discard, body, 4<<10)
}

// refusal is an answer that is not a success.
type refusal struct {
	status     int
	retryAfter time.Duration
}

func (r refusal) Error() string { return fmt.Sprintf("the receiver answered with status %d", r.status) }

// retryAfter returns how long a receiver has asked to be left alone, or zero.
func retryAfter(err error) time.Duration {
	refused, _ := errors.AsType[refusal](err)
	return refused.retryAfter
}

func parseRetryAfter(header string, now time.Time) time.Duration {
	if date, err := http.ParseTime(header); err == nil {
		return date.Sub(now)
	}
	seconds, _ := strconv.ParseUint(header, 10, 32) // Without it, the usual backoff applies.
	return time.Duration(seconds) * time.Second
}
