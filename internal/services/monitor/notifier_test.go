package monitor

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

// receiver is a webhook that keeps the state of each alert that it has accepted.
type receiver struct {
	*notifier
	mu     sync.Mutex
	answer func(Alert) int
	firing map[string]bool
}

func newReceiver(t *testing.T) *receiver {
	r := &receiver{firing: map[string]bool{}}
	mux := http.NewServeMux()
	mux.HandleFunc("/elsewhere", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("/hook", func(w http.ResponseWriter, request *http.Request) {
		r.mu.Lock()
		defer r.mu.Unlock()
		var alert Alert
		if err := json.NewDecoder(request.Body).Decode(&alert); err != nil {
			t.Error(err)
		}
		if r.answer != nil && r.answer(alert) != http.StatusOK {
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(r.answer(alert))
			return
		}
		r.firing[alert.ID] = !alert.Resolved
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	r.notifier = &notifier{route: protocol.OnlyRoute(protocol.Deployment{}), log: slog.New(slog.DiscardHandler), url: server.URL + "/hook", wake: service.NewWake()}
	return r
}

func (r *receiver) answerWith(answer func(Alert) int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answer = answer
}

func (r *receiver) want(t *testing.T, id string, firing bool) {
	t.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if got, heard := r.firing[id]; !heard || got != firing {
		t.Errorf("the webhook has heard of %s: %t, and takes it for firing: %t", id, heard, got)
	}
}

// A proxy that redirects to https, or to a sign-in page, answers a POST with one of these.
func TestRedirectedAlertIsNotTakenForDelivered(t *testing.T) {
	for _, status := range []int{301, 302, 303, 307, 308} {
		r := newReceiver(t)
		r.answerWith(func(Alert) int { return status })
		r.announce([]Alert{{Name: Incident, ID: "brindle-17-forgery-1"}})
		if err := r.flush(t.Context()); err == nil {
			t.Errorf("an answer of %d was taken for a delivery", status)
		}
		r.answerWith(nil)
		if err := r.flush(t.Context()); err != nil {
			t.Fatal(err)
		}
		r.want(t, "brindle-17-forgery-1", true)
	}
}

func TestAlertThatIsStillFiringOutlastsAnOutageOfTheWebhook(t *testing.T) {
	for name, noise := range map[string]func(int) Alert{
		"one alert flaps":         func(int) Alert { return Alert{Name: ClockBehind, ID: "clock_behind-brindle"} },
		"many alerts come and go": func(i int) Alert { return Alert{Name: ChangeScheduled, ID: fmt.Sprint(i)} },
	} {
		t.Run(name, func(t *testing.T) {
			r, blind := newReceiver(t), Alert{Name: Blind, ID: "blind-brindle"}
			r.announce([]Alert{{Name: Moving, ID: "over"}})
			if err := r.flush(t.Context()); err != nil {
				t.Fatal(err)
			}
			r.announce([]Alert{blind, {Name: Incident, ID: "answered"}})
			for i := range 1_000 { // Nothing is taken meanwhile.
				r.announce([]Alert{blind, noise(i)})
				r.announce([]Alert{blind})
			}
			r.announce([]Alert{blind, noise(0), {Name: NotPaused, ID: "not_paused-ashgrove"}})
			if queued, err := len(r.unsent), r.flush(t.Context()); err != nil || queued > maxUnsent {
				t.Fatalf("%d were queued: %v", queued, err)
			}
			for id, firing := range map[string]bool{"not_paused-ashgrove": true, blind.ID: true, noise(0).ID: true, "over": false, "answered": false} {
				r.want(t, id, firing)
			}
		})
	}
}

func TestAlertThatTheWebhookRefusesHoldsUpNoOther(t *testing.T) {
	r := newReceiver(t)
	r.answerWith(func(alert Alert) int {
		if alert.Name == ChangeScheduled {
			return http.StatusRequestEntityTooLarge
		}
		return http.StatusOK
	})
	r.announce([]Alert{{Name: ChangeScheduled, ID: "long"}, {Name: Incident, ID: "forgery"}})
	for range 2 {
		if r.flush(t.Context()) == nil {
			t.Fatal("the refused alert has left the queue")
		}
	}
	r.want(t, "forgery", true)
}

func TestARestartLosesNoPost(t *testing.T) {
	r := newReceiver(t)
	endsBefore, endsAcross, unheard := Alert{ID: "not_authorized"}, Alert{ID: "blind"}, Alert{ID: "suspicious"}
	r.announce([]Alert{endsBefore, endsAcross})
	must.Do(r.flush(t.Context()))
	r.announce([]Alert{endsAcross, unheard})

	var saved Memory
	must.Do(json.Unmarshal(must.Get(json.Marshal(Memory{Posts: r.posts()})), &saved))
	r.notifier = &notifier{route: r.route, log: r.log, url: r.url, wake: r.wake}
	r.restore(saved.Posts)
	for _, hasChecked := range []bool{false, true} {
		r.announce(nil)
		r.endInherited(func(Alert) bool { return hasChecked })
		must.Do(r.flush(t.Context()))
		r.want(t, endsBefore.ID, false)
		r.want(t, endsAcross.ID, !hasChecked)
		r.want(t, unheard.ID, !hasChecked)
	}
}
