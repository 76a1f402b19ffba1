package monitor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"trestle.example/trestle/internal/plumbing/outbound"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

const (
	webhookTimeout = 10 * time.Second
	maxUnsent      = 1_000
)

var errRefused = errors.New("it refused an alert")

// webhookClient follows no redirect, because the answer of a proxy's sign-in page would be taken for the receiver's.
var webhookClient = outbound.NewClient()

// notifier reports to the log and the webhook when an alert fires or is resolved. It never blocks the monitor.
type notifier struct {
	route protocol.Route
	log   *slog.Logger
	url   string
	wake  service.Wake

	mu        sync.Mutex
	firing    []Alert
	inherited []Alert // were firing before the restart, and are not known to fire or to have ended
	unsent    []*Alert
	told      map[string]bool // the IDs of the alerts that the receiver knows to be firing
	posting   string          // the ID of the latest post
}

// Posts is what a notifier keeps across a restart.
type Posts struct {
	Firing []Alert  `json:"firing,omitempty"`
	Unsent []Alert  `json:"unsent,omitempty"`
	Told   []string `json:"told,omitempty"`
}

func (n *notifier) posts() Posts {
	n.mu.Lock()
	defer n.mu.Unlock()
	posts := Posts{Firing: slices.Concat(n.firing, n.inherited), Told: slices.Sorted(maps.Keys(n.told))}
	for _, alert := range n.unsent {
		posts.Unsent = append(posts.Unsent, *alert)
	}
	return posts
}

// restore must be called before any other method.
func (n *notifier) restore(posts Posts) {
	n.inherited, n.told = posts.Firing, map[string]bool{}
	for _, id := range posts.Told {
		n.told[id] = true
	}
	for _, alert := range posts.Unsent {
		n.enqueue(alert)
	}
}

// announce takes the alerts that are firing now, and reports what changed since the last call.
func (n *notifier) announce(alerts []Alert) (changed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	begun, ended := missingFrom(n.firing, alerts), missingFrom(alerts, n.firing)
	for _, alert := range begun {
		shown := alert.on(n.route)
		n.log.Error("ALARM: "+shown.Text, "alert", alert.Name, "id", shown.ID)
		n.enqueue(alert)
	}
	n.resolve(ended)
	n.firing, n.inherited = alerts, missingFrom(alerts, n.inherited)
	return len(begun)+len(ended) > 0
}

// endInherited resolves the alerts from before the restart that the monitor has checked, and has not raised again.
func (n *notifier) endInherited(hasChecked func(Alert) bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	unknown := slices.DeleteFunc(slices.Clone(n.inherited), hasChecked)
	n.resolve(missingFrom(unknown, n.inherited))
	n.inherited = unknown
}

func (n *notifier) resolve(alerts []Alert) {
	for _, alert := range alerts {
		n.log.Info("resolved", "alert", alert.Name, "id", alert.on(n.route).ID)
		alert.Resolved, alert.Text = true, "Resolved: "+alert.Text
		n.enqueue(alert)
	}
}

// missingFrom returns the alerts that known lacks.
func missingFrom(known, alerts []Alert) []Alert {
	return slices.DeleteFunc(slices.Clone(alerts), func(alert Alert) bool {
		return slices.ContainsFunc(known, func(other Alert) bool { return other.ID == alert.ID })
	})
}

// enqueue keeps at most the last beginning and the last end of each alert, so one that flaps takes no more room.
// SECURITY: a stolen admin key can cause any number of alerts. Only those that ended unheard ever make way for others.
func (n *notifier) enqueue(alert Alert) {
	if n.url == "" {
		return
	}
	n.unsent = slices.DeleteFunc(n.unsent, func(old *Alert) bool { return old.ID == alert.ID && old.Resolved == alert.Resolved })
	if n.unsent = append(n.unsent, &alert); len(n.unsent) > maxUnsent {
		last := map[string]*Alert{}
		for _, a := range n.unsent {
			last[a.ID] = a
		}
		if i := slices.IndexFunc(n.unsent, func(a *Alert) bool {
			return last[a.ID].Resolved && a.Name != Incident && !n.told[a.ID] && a.ID != n.posting
		}); i >= 0 {
			id := n.unsent[i].ID
			n.unsent = slices.DeleteFunc(n.unsent, func(a *Alert) bool { return a.ID == id })
		}
	}
	n.wake.Poke()
}

// flush posts the queued alerts in order. An alert leaves the queue only when the receiver has accepted it. One that the
// receiver may be refusing for its contents holds up no other.
func (n *notifier) flush(ctx context.Context) (err error) {
	refused := map[string]bool{}
	for alert := n.next(refused); alert != nil; alert = n.next(refused) {
		postErr := n.post(ctx, alert.on(n.route))
		if postErr == nil {
			n.accepted(alert)
			continue
		}
		if err = fmt.Errorf("call the webhook: %w", postErr); !errors.Is(err, errRefused) {
			break
		}
		refused[alert.ID] = true
	}
	return err
}

func (n *notifier) next(refused map[string]bool) *Alert {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.unsent, func(a *Alert) bool { return !refused[a.ID] })
	if i < 0 {
		return nil
	}
	n.posting = n.unsent[i].ID
	return n.unsent[i]
}

func (n *notifier) accepted(alert *Alert) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.unsent = slices.DeleteFunc(n.unsent, func(a *Alert) bool { return a == alert })
	if n.told == nil {
		n.told = map[string]bool{}
	}
	if n.told[alert.ID] = true; alert.Resolved {
		delete(n.told, alert.ID)
	}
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
	response, err := webhookClient.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err // A webhook's URL is usually its secret.
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if code := response.StatusCode; code >= http.StatusBadRequest && code <= http.StatusInternalServerError && code != http.StatusTooManyRequests {
		return fmt.Errorf("%w with %s", errRefused, response.Status)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %s", response.Status)
	}
	return nil
}
