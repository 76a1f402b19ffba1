package monitor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/service"
)

const (
	webhookTimeout = 10 * time.Second
	maxUnsent      = 1_000
)

// notifier reports to the log and the webhook when an alert fires or is resolved. It never blocks the monitor.
type notifier struct {
	log    *slog.Logger
	url    string
	wake   service.Wake
	firing []Alert

	mu     sync.Mutex
	unsent []Alert
}

// announce takes the alerts that are firing now, and reports what changed since the last call.
func (n *notifier) announce(alerts []Alert) {
	for _, alert := range missingFrom(n.firing, alerts) {
		n.log.Error("ALARM: "+alert.Text, "alert", alert.Name, "id", alert.ID)
		n.enqueue(alert)
	}
	for _, alert := range missingFrom(alerts, n.firing) {
		n.log.Info("resolved", "alert", alert.Name, "id", alert.ID)
		alert.Resolved, alert.Text = true, "Resolved: "+alert.Text
		n.enqueue(alert)
	}
	n.firing = alerts
}

// missingFrom returns the alerts that known lacks.
func missingFrom(known, alerts []Alert) []Alert {
	return slices.DeleteFunc(slices.Clone(alerts), func(alert Alert) bool {
		return slices.ContainsFunc(known, func(other Alert) bool { return other.ID == alert.ID })
	})
}

func (n *notifier) enqueue(alert Alert) {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit := maxUnsent
	if alert.Name == ChangeScheduled {
		limit /= 10 // SECURITY: a stolen admin key can cause any number of these, which must not crowd out the others.
	}
	if n.url != "" && (len(n.unsent) < limit || alert.Name == Incident) {
		n.unsent = append(n.unsent, alert)
		n.wake.Poke()
	}
}

// flush posts the queued alerts in order. An alert leaves the queue only when the receiver has accepted it.
func (n *notifier) flush(ctx context.Context) error {
	n.mu.Lock()
	batch := slices.Clone(n.unsent)
	n.mu.Unlock()
	for _, alert := range batch {
		if err := n.post(ctx, alert); err != nil {
			return fmt.Errorf("call the webhook: %w", err)
		}
		n.mu.Lock()
		n.unsent = n.unsent[1:]
		n.mu.Unlock()
	}
	return nil
}

func (n *notifier) post(ctx context.Context, alert Alert) error {
	body, err := json.Marshal(alert)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, webhookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err // A webhook's URL is usually its secret.
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %s", response.Status)
	}
	return nil
}
