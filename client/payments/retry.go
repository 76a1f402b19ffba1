package payments

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

const (
	firstBackoff   = 50 * time.Millisecond
	maxBackoff     = time.Second
	maxAnswerBytes = 64 << 20
)

// outgoing is a request that is safe to repeat.
type outgoing struct {
	method, path, idempotencyKey string
	body                         any
	leastTimeout                 time.Duration
	// isInDoubt, if given, is set once an attempt has failed that may still be carried out.
	isInDoubt *bool
}

// isTemporary reports that an answer is no refusal. A proxy says 404 while it has no route to its replica, and when it lacks the
// page for a 502 or a 504.
func (e *Error) isTemporary() bool {
	return e.Status == http.StatusTooManyRequests || e.Status == http.StatusRequestTimeout || e.Status >= http.StatusInternalServerError ||
		e.Status == http.StatusNotFound && e.Code != NotFound
}

// mayPass reports a refusal that the gateway has not stored, so the same request could be accepted later, or by another replica.
//
// SECURITY: such a refusal says nothing about an earlier attempt that got no answer, and may still arrive.
func (e *Error) mayPass() bool {
	return e.Code == "" || e.Code == Unauthorized || e.Code == Forbidden
}

// mayArrive reports whether an attempt that failed may have been carried out, or may be yet.
func mayArrive(failure error) bool {
	if refusal, ok := errors.AsType[*Error](failure); ok {
		return refusal.isTemporary() && refusal.Status != http.StatusTooManyRequests
	}
	step, ok := errors.AsType[*net.OpError](failure)
	return !ok || step.Op != "dial"
}

// call asks each replica in turn, and pauses after each round. A proxy's refusal stands only if every replica gives one.
func call[Answer any](ctx context.Context, c *Client, out outgoing) (none Answer, err error) {
	isInDoubt := cmp.Or(out.isInDoubt, new(bool))
	var body []byte
	if out.body != nil {
		if body, err = json.Marshal(out.body); err != nil {
			return none, err
		}
	}
	for backoff := firstBackoff; ; backoff = min(2*backoff, maxBackoff) {
		first, pause, refusals := int(c.preferred.Load()), backoff, 0
		for turn := range c.config.URLs {
			var answer Answer
			replica := (first + turn) % len(c.config.URLs)
			retryAfter, failure := c.attempt(ctx, c.config.URLs[replica], out, body, &answer)
			refusal, isRefused := errors.AsType[*Error](failure)
			if isRefused = isRefused && !refusal.isTemporary(); isRefused {
				refusals++
			}
			if failure == nil || isRefused && (refusal.Code != "" || refusals == len(c.config.URLs)) {
				c.preferred.CompareAndSwap(int64(first), int64(replica))
				if isRefused && *isInDoubt && refusal.mayPass() {
					return none, fmt.Errorf("%w (%s; then %s)", ErrUnknown, err.Error(), refusal.Message)
				}
				return answer, failure
			}
			*isInDoubt = *isInDoubt || mayArrive(failure)
			// Retry-After speaks for one replica, and the pause holds up them all.
			if pause = max(pause, min(retryAfter, maxBackoff)); err == nil || ctx.Err() == nil {
				err = failure
			}
		}
		if !service.Sleep(ctx, pause+rand.N(backoff)) {
			// The last failure is not wrapped, so that an *Error always means a refusal.
			return none, fmt.Errorf("%w (%s): %w", ErrUnknown, err.Error(), ctx.Err())
		}
	}
}

func (c *Client) attempt(ctx context.Context, base string, out outgoing, body []byte, answer any) (retryAfter time.Duration, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timeout := time.AfterFunc(max(c.config.AttemptTimeout, out.leastTimeout), func() { cancel(context.DeadlineExceeded) })
	stream, isDownload := answer.(*io.ReadCloser)
	defer func() {
		if timeout.Stop(); !isDownload || *stream == nil {
			cancel(nil)
		}
	}()
	request, err := http.NewRequestWithContext(ctx, out.method, strings.TrimSuffix(base, "/")+out.path, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.APIKey)
	request.Header.Set("Content-Type", "application/json")
	if c.config.Account != "" {
		request.Header.Set(AccountHeader, c.config.Account)
	}
	if out.idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", out.idempotencyKey)
	}
	response, err := c.config.HTTP.Do(request)
	if err != nil {
		return 0, err
	}
	if isDownload && response.StatusCode == http.StatusOK {
		*stream = download{response.Body, cancel}
		return 0, nil
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return 0, err
	}
	if response.StatusCode == http.StatusOK {
		return 0, json.Unmarshal(text, answer)
	}

	var failure Failure
	if json.Unmarshal(text, &failure) != nil || failure.Error == nil { // A proxy has answered.
		failure.Error = &Error{Message: "the server answered " + response.Status}
	}
	failure.Error.Status = response.StatusCode
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // Without it, the usual backoff applies.
	return time.Duration(seconds) * time.Second, failure.Error
}

// download is an answer that may take any time to read.
type download struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (d download) Close() error {
	defer d.cancel(nil)
	return d.ReadCloser.Close()
}
