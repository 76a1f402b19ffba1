package api

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/index"
)

func expectEvent(l *listener, want string) Event {
	l.t.Helper()
	event := next[Event](l)
	got := event.Type
	if event.Transfer != nil {
		got += " " + event.Transfer.Amount.String()
	}
	if got != want {
		l.t.Fatalf("the next event is %q, and should be %q", got, want)
	}
	return event
}

func TestAStreamResumesOnAnotherReplicaOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	world := newWorld(t)
	first, second, late := newReplica(t, world), newReplica(t, world), newReplica(t, world)
	first.index()
	stream := listen(t, first.url+"/v1/events?address="+alice.Hex(), "")
	first.deposit(alice, bob, 1)
	fork := world.Ashgrove.Tip().Number
	first.deposit(bob, bob, 9)
	first.deposit(alice, bob, 2)
	first.index()
	expectEvent(stream, "sent 1")
	afterFirst := stream.id
	original := expectEvent(stream, "sent 2")

	second.refuses("/v1/events?after="+stream.id, http.StatusServiceUnavailable, "behind")
	second.index()
	if again := expectEvent(listen(t, second.url+"/v1/events?address="+alice.Hex(), afterFirst), "sent 2"); again.ID != original.ID {
		t.Errorf("one event has the ids %s and %s", original.ID, again.ID)
	}

	world.Ashgrove.Rewind(fork)
	world.Ashgrove.Pass(2)
	second.index()
	late.index()
	late.refuses("/v1/events?after="+stream.id, http.StatusGone, "never saw it")
	resumed := listen(t, second.url+"/v1/events?address="+alice.Hex(), stream.id)
	expectEvent(resumed, "reorg")
	expectEvent(resumed, "reorged 2")
}

func TestAWatchedTransactionIsSentAgainAtEachChange(t *testing.T) {
	t.Parallel()
	r := newReplica(t, newWorld(t), func(c *Config) { c.Limits.Streams = 8 })
	path := "/v1/transactions/" + r.deposit(alice, bob, 5) + "/events"
	r.index()
	stream := listen(t, r.url+path, "")
	for _, step := range []struct {
		stage client.Stage
		then  func()
	}{{client.Confirming, func() { r.Ashgrove.Pass(1) }}, {client.Signing, r.Relay}, {client.Minted, func() {}}} {
		if got := next[TransferPage](stream).Transfers[0].Stage; got != step.stage {
			t.Fatalf("it is %s, and should be %s", got, step.stage)
		}
		step.then()
		r.index()
	}
	response, err := http.Get(r.url + path)
	r.Must(err)
	if response.Body.Close(); response.StatusCode != http.StatusTooManyRequests {
		t.Errorf("a stream beyond the client's share got %d", response.StatusCode)
	}
}

func TestAWebhookIsSignedRetriedAndResumed(t *testing.T) {
	t.Parallel()
	secret := []byte("a secret of more than 24 bytes")
	type attempt struct {
		id     string
		events []Event
	}
	attempts, statuses := make(chan attempt), make(chan int)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mac := hmac.New(sha256.New, secret)
		fmt.Fprintf(mac, "%s.%s.%s", request.Header.Get("webhook-id"), request.Header.Get("webhook-timestamp"), body)
		var delivery Delivery
		if json.Unmarshal(body, &delivery) != nil || request.Header.Get("webhook-signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) {
			t.Errorf("%v %s", request.Header, body)
		}
		attempts <- attempt{request.Header.Get("webhook-id"), delivery.Events}
		w.WriteHeader(<-statuses)
	}))
	defer receiver.Close()

	r := newReplica(t, newWorld(t))
	hook := Webhook{Name: "payouts", URL: receiver.URL, SecretFile: filepath.Join(t.TempDir(), "secret")}
	r.Must(os.WriteFile(hook.SecretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(secret)+"\n"), 0o600))
	start := func() (stop func()) {
		courier, err := r.newCourier(hook)
		r.Must(err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { courier.run(ctx) })
		return func() { cancel(); running.Wait() }
	}
	expect := func(tx string) string {
		t.Helper()
		got := <-attempts
		if len(got.events) != 1 || got.events[0].Transfer.Source.Hash.Hex() != tx || got.events[0].Type != string(index.WasSent) {
			t.Errorf("it sent %+v", got.events)
		}
		return got.id
	}

	first := r.deposit(alice, bob, 1)
	r.index()
	stop := start()
	id := expect(first)
	statuses <- http.StatusInternalServerError
	if expect(first) != id {
		t.Error("the retry has another id")
	}
	statuses <- http.StatusNoContent

	// It is stopped before it learns that the second was taken. So that one comes again, and the first does not.
	second := r.deposit(alice, bob, 2)
	r.index()
	expect(second)
	stop()
	statuses <- http.StatusOK
	defer start()()
	expect(second)
	statuses <- http.StatusOK
}
