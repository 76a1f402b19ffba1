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

// herald tells the log and the webhook when an alert begins and ends. It never makes the monitor wait.
type herald struct {
	log    *slog.Logger
	url    string
	wake   service.Wake
	firing []Alert

	mu     sync.Mutex
	unsent []Alert
}

// announce is given the alerts that are firing now.
func (h *herald) announce(alerts []Alert) {
	for _, alert := range missingFrom(h.firing, alerts) {
		h.log.Error("ALARM: "+alert.Text, "alert", alert.Name, "id", alert.ID)
		h.enqueue(alert)
	}
	for _, alert := range missingFrom(alerts, h.firing) {
		h.log.Info("resolved", "alert", alert.Name, "id", alert.ID)
		alert.Resolved, alert.Text = true, "Resolved: "+alert.Text
		h.enqueue(alert)
	}
	h.firing = alerts
}

// missingFrom returns the alerts that known lacks.
func missingFrom(known, alerts []Alert) []Alert {
	return slices.DeleteFunc(slices.Clone(alerts), func(alert Alert) bool {
		return slices.ContainsFunc(known, func(other Alert) bool { return other.ID == alert.ID })
	})
}

func (h *herald) enqueue(alert Alert) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.url != "" && (len(h.unsent) < maxUnsent || alert.Name == Incident) {
		h.unsent = append(h.unsent, alert)
		h.wake.Poke()
	}
}

// flush posts what is unsent, in order. An alert leaves the queue only once the receiver has taken it.
func (h *herald) flush(ctx context.Context) error {
	h.mu.Lock()
	batch := slices.Clone(h.unsent)
	h.mu.Unlock()
	for _, alert := range batch {
		if err := h.post(ctx, alert); err != nil {
			return fmt.Errorf("call the webhook: %w", err)
		}
		h.mu.Lock()
		h.unsent = h.unsent[1:]
		h.mu.Unlock()
	}
	return nil
}

func (h *herald) post(ctx context.Context, alert Alert) error {
	body, err := json.Marshal(alert)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, webhookTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, h.url, bytes.NewReader(body))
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
