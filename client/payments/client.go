package payments

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/outbound"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	defaultAttemptTimeout = 5 * time.Second
	waitEvery             = 500 * time.Millisecond
	// maxConnections applies to each replica. Further calls wait for a connection.
	maxConnections = 1_024
)

// Config says where a gateway is.
type Config struct {
	URLs   []string // of its replicas, such as "https://pay.example.com"
	APIKey string
	// Route is the one for Account, for statements, and for requests that name none. If it is empty, it is the network's first.
	Route string
	// Account, with an owner's API key, makes each call act for that account, and see only what that would.
	Account string
	// AttemptTimeout is how long to wait for one replica before asking the next. Zero means 5 seconds.
	AttemptTimeout time.Duration
	HTTP           *http.Client // optional
}

// Client calls a gateway, and is safe for concurrent use. When it gets no answer, a 429, a 5xx or a proxy's 404, it repeats the request
// at the next replica, until the call's context ends. A refusal is an *Error.
type Client struct {
	config Config
	// preferred is the replica that last answered after another had failed.
	preferred atomic.Int64
}

// Open returns a client. It makes no request.
func Open(config Config) (*Client, error) {
	if len(config.URLs) == 0 || !isHeaderText(config.APIKey) {
		return nil, errors.New("a gateway's client needs at least one URL, and an API key with no space or line break around it")
	}
	for _, text := range config.URLs {
		if parsed, err := url.Parse(text); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("%q is not an http or https URL", text)
		}
	}
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	if config.HTTP == nil {
		config.HTTP = outbound.NewClient(func(t *http.Transport) { t.MaxConnsPerHost, t.MaxIdleConnsPerHost = maxConnections, maxConnections })
	}
	config.HTTP = new(*config.HTTP)
	// A redirect would turn a POST into a GET, whose success would pass for a payment.
	config.HTTP.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Client{config: config}, nil
}

// Close closes idle connections.
func (c *Client) Close() { c.config.HTTP.CloseIdleConnections() }

// Create returns once the gateway has the payment on disk. However often it is called with one key, one payment is made.
// A key that the gateway has refused stays refused, so try again under a new one.
func (c *Client) Create(ctx context.Context, idempotencyKey string, request Request) (Payment, error) {
	if err := CheckKey(idempotencyKey); err != nil {
		return Payment{}, err
	}
	request.Route = cmp.Or(request.Route, c.config.Route)
	return call[Payment](ctx, c, outgoing{method: http.MethodPost, path: "/v1/payments", idempotencyKey: idempotencyKey, body: request})
}

// CreateMany is Create for any number of payments, and returns a Result for each. If it also returns an error, the payments
// whose Result is empty may or may not have been made.
func (c *Client) CreateMany(ctx context.Context, requests []Keyed) (results []Result, err error) {
	results, open := make([]Result, len(requests)), make([]int, len(requests))
	for i := range open {
		open[i] = i
	}
	isInDoubt := make([]bool, len(requests))
	defer func() {
		var last *Error
		for i, result := range results {
			if result.Error != nil && result.Error.isTemporary() { // The call has ended before it had an answer.
				results[i], last = Result{}, result.Error
			} else if result.Error != nil && isInDoubt[i] && result.Error.mayPass() {
				results[i], err = Result{}, cmp.Or(err, fmt.Errorf("%w (an attempt got no answer; then %s)", ErrUnknown, result.Error.Message))
			}
		}
		if last != nil {
			err = fmt.Errorf("%w; the gateway last said of a payment: %s", err, last.Message)
		}
	}()
	var pending []int // These are being refused, and hold up no later part.
	for len(open) > 0 {
		part := open[:min(len(open), partSize)]
		again, refused, err := c.createPart(ctx, requests, part, results, isInDoubt)
		if err != nil {
			return results, err
		}
		if pending = append(pending, refused...); len(again) == 0 && len(part) == len(open) {
			again, pending = pending, nil
		}
		if open = append(again, open[len(part):]...); len(again) > 0 && !service.Sleep(ctx, maxBackoff) {
			return results, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
		}
	}
	return results, nil
}

// partSize keeps a request under the gateway's limit on a body, even with the most metadata.
const partSize = 200

// createPart fills in the results at some indexes, and returns the indexes to try again, with those whose refusals are pending apart.
func (c *Client) createPart(ctx context.Context, requests []Keyed, part []int, results []Result, isInDoubt []bool) (again, pending []int, _ error) {
	var many Many
	for _, i := range part {
		one := requests[i]
		one.Route = cmp.Or(one.Route, c.config.Route)
		many.Payments = append(many.Payments, one)
	}
	out := outgoing{method: http.MethodPost, path: "/v1/payments/batch", body: many, isInDoubt: new(bool)}
	answer, err := call[Results](ctx, c, out)
	for _, i := range part {
		isInDoubt[i] = isInDoubt[i] || *out.isInDoubt
	}
	if err != nil {
		return nil, nil, err
	}
	if len(answer.Results) != len(part) {
		return nil, nil, fmt.Errorf("%w: it gave %d results for %d payments", ErrUnknown, len(answer.Results), len(part))
	}
	for at, result := range answer.Results {
		switch results[part[at]] = result; {
		case result.Error != nil && result.Error.Code == RefusalPending:
			pending = append(pending, part[at])
		case result.Error != nil && result.Error.isTemporary():
			again = append(again, part[at])
		}
	}
	return again, pending, nil
}

// Get returns the payment that has an ID.
func (c *Client) Get(ctx context.Context, id string) (Payment, error) {
	return call[Payment](ctx, c, outgoing{method: http.MethodGet, path: "/v1/payments/" + url.PathEscape(id)})
}

// Cancel stops a payment that is still queued. For any other that is not already cancelled, the error is NotCancellable.
// A customer's order stays Queued until no ledger can pay it, so check the Status.
func (c *Client) Cancel(ctx context.Context, id string) (Payment, error) {
	return call[Payment](ctx, c, outgoing{method: http.MethodPost, path: "/v1/payments/" + url.PathEscape(id) + "/cancel"})
}

// Decide allows or denies a payment that the screening hook holds. It may be repeated. The error is AlreadyDecided if the payment has gone the other way.
func (c *Client) Decide(ctx context.Context, id string, ruling Ruling) (Payment, error) {
	return call[Payment](ctx, c, outgoing{method: http.MethodPost, path: "/v1/payments/" + url.PathEscape(id) + "/decision", body: ruling})
}

// Filter selects payments. Its zero value selects all.
type Filter struct {
	Route           string
	IdempotencyKey  string
	Reference       string
	LedgerReference string
	// These five search an index, which may lag by a second. Metadata is a whole value, under any name.
	Recipient, Sender common.Address
	Transaction       common.Hash
	Transfer          transfer.ID
	Metadata          string
	Status            Status
	Direction         protocol.Direction
	From, Before      time.Time // of creation
	OldestFirst       bool
	Limit             int    // Zero means 25, and the most is 1,000.
	Cursor            string // the Next of the page before
}

// List returns one page of payments. A page may be short or empty and still have a Next.
func (c *Client) List(ctx context.Context, filter Filter) (Page, error) {
	query := url.Values{}
	for name, value := range map[string]string{
		"idempotency_key": filter.IdempotencyKey, "reference": filter.Reference, "status": string(filter.Status), "cursor": filter.Cursor,
		"direction": string(filter.Direction), "ledger_reference": filter.LedgerReference, "route": filter.Route, "metadata": filter.Metadata,
		"recipient": textOf(filter.Recipient), "sender": textOf(filter.Sender), "transaction": textOf(filter.Transaction), "transfer": textOf(filter.Transfer),
	} {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, at := range map[string]time.Time{"created_from": filter.From, "created_before": filter.Before} {
		if !at.IsZero() {
			query.Set(name, at.Format(time.RFC3339Nano))
		}
	}
	if filter.OldestFirst {
		query.Set("oldest_first", "true")
	}
	if filter.Limit != 0 {
		query.Set("limit", strconv.Itoa(filter.Limit))
	}
	return call[Page](ctx, c, outgoing{method: http.MethodGet, path: "/v1/payments?" + query.Encode()})
}

// textOf returns nothing for a zero value.
func textOf[T interface {
	comparable
	String() string
}](value T) string {
	if value == *new(T) {
		return ""
	}
	return value.String()
}

// Events returns up to 1,000 of the events after the one with that Number. Zero starts from the oldest that is kept.
func (c *Client) Events(ctx context.Context, after int64) ([]Event, error) {
	answer, err := call[Events](ctx, c, outgoing{method: http.MethodGet, path: "/v1/events?limit=1000&after=" + strconv.FormatInt(after, 10)})
	return answer.Events, err
}

// Account returns the treasury's address and balances, the queues, and the API key's limits.
func (c *Client) Account(ctx context.Context) (Account, error) {
	return call[Account](ctx, c, outgoing{method: http.MethodGet, path: "/v1/account" + c.onRoute(url.Values{})})
}

// onRoute returns a query with the client's route.
func (c *Client) onRoute(query url.Values) string {
	if c.config.Route != "" {
		query.Set("route", c.config.Route)
	}
	if len(query) == 0 {
		return ""
	}
	return "?" + query.Encode()
}

// Wait returns a payment once it has ended, or has one of the given statuses. Check its Status, since it may have failed.
// After the gateway's retention it has only its ID, its Status and the reason "pruned". It polls, so use Events or a webhook to follow many payments.
func (c *Client) Wait(ctx context.Context, id string, until ...Status) (Payment, error) {
	for {
		payment, err := c.Get(ctx, id)
		if refusal, is := errors.AsType[*Error](err); is && refusal.PrunedStatus() != "" {
			return Payment{ID: id, Progress: Progress{Status: refusal.PrunedStatus(), Reason: Reason{Code: "pruned", Message: refusal.Message}}}, nil
		}
		if err != nil || payment.Status.Ended() || slices.Contains(until, payment.Status) {
			return payment, err
		}
		if !service.Sleep(ctx, waitEvery) {
			return payment, ctx.Err()
		}
	}
}
