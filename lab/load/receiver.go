package load

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/record"
)

// receiver is the company's webhook. It notes when it first hears of each payment's end, at the path that has its account's number.
type receiver struct {
	*company
	listener net.Listener
	byKey    map[string]*request
}

func newReceiver(c *company, address string) (*receiver, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open the webhook: %w", err)
	}
	r := &receiver{company: c, listener: listener, byKey: make(map[string]*request, len(c.requests))}
	for i := range c.requests {
		r.byKey[c.key(&c.requests[i])], c.requests[i].exchange.IsHooked = &c.requests[i], true
	}
	return r, nil
}

// serve returns when ctx ends.
func (r *receiver) serve(ctx context.Context, start time.Time) {
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, posted *http.Request) {
		var got struct {
			Events []struct {
				Payment struct {
					Key    string `json:"idempotency_key"`
					Status string `json:"status"`
				} `json:"payment"`
			} `json:"events"`
		}
		if err := json.NewDecoder(posted.Body).Decode(&got); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		r.change(func() {
			for _, event := range got.Events {
				asked, said := r.byKey[event.Payment.Key], record.Statement{Status: event.Payment.Status}
				if asked != nil && posted.URL.Path == fmt.Sprint("/", asked.Account) && said.IsFinal() && asked.exchange.HeardEnd == "" {
					asked.exchange.HeardEnd, asked.exchange.HeardAt = said.Status, time.Since(start)
				}
			}
		})
	})}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(r.listener) // It ends by that.
}

// await returns once the webhook has had the end of every payment that the gateway reports as ended, or when ctx ends.
func (r *receiver) await(ctx context.Context) {
	for isOwed := true; ; {
		r.change(func() {
			isOwed = slices.ContainsFunc(r.requests, func(asked request) bool { return asked.exchange.Statement.IsFinal() && asked.exchange.HeardEnd == "" })
		})
		if !isOwed || !service.Sleep(ctx, roundPause) {
			return
		}
	}
}
