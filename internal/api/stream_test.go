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
	"slices"
	"strings"
	"sync"
	"testing"

	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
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
	r := startReplica(t, func(c *Config) { c.Limits.Streams = 8 })
	path := "/v1/transactions/" + r.deposit(alice, bob, 5) + "/events"
	r.index()
	stream := listen(t, r.url+path, "")
	for _, step := range []struct {
		stage transfer.Stage
		then  func()
	}{{transfer.Confirming, func() { r.Ashgrove.Pass(1) }}, {transfer.Signing, r.Relay}, {transfer.Minted, func() {}}} {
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

	r := startReplica(t)
	hook := Webhook{Name: "payouts", URL: receiver.URL, SecretFile: filepath.Join(t.TempDir(), "secret")}
	r.Must(os.WriteFile(hook.SecretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(secret)+"\n"), 0o600))
	start := func() (stop func()) {
		sender, err := r.newWebhookSender(hook)
		r.Must(err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { sender.run(ctx) })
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

// A receiver that follows the manual drops repeats by ID, and discards the events that a reorg voids.
func TestAReceiverThatFollowsTheManualKeepsEveryEventThroughReorgs(t *testing.T) {
	r := startReplica(t)
	r.index()
	tips, err := r.store.Tips()
	r.Must(err)
	cursor, seen := tips.Now(), map[string]bool{}
	var standing []Event
	expect := func(after string) {
		t.Helper()
		r.index()
		for more := true; more; {
			messages, next, err := r.readEvents(t.Context(), cursor, nil)
			r.Must(err)
			more, cursor = next != cursor, next
			for _, m := range messages {
				switch {
				case seen[m.ID]:
				case m.Type == string(index.Reorg):
					standing = slices.DeleteFunc(standing, func(e Event) bool { return e.Ledger == m.Ledger && e.Block >= m.Block })
				default:
					standing = append(standing, m.Event)
				}
				seen[m.ID] = true
			}
		}
		var types []string
		for _, event := range standing {
			types = append(types, event.Type)
		}
		if got := strings.Join(types, " "); got != "sent delivered final" {
			t.Fatalf("after %s the receiver has %q", after, got)
		}
	}
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(1)
	r.Relay()
	mint := *r.Brindle.Tip()
	r.Brindle.Pass(1)
	expect("the mint")

	r.Brindle.Rewind(mint.Number)
	r.Brindle.Pass(2)
	expect("a reorg that the mint survives")
	if final := standing[2]; final.Block != mint.Number {
		t.Errorf("the final event names block %d, which that reorg replaced, and not the mint's", final.Block)
	}

	first := slices.Clone(r.Brindle.Blocks)
	r.Brindle.Rewind(mint.Number)
	twin := r.Brindle.Tip()
	twin.Hash[0]++
	twin.Logs = slices.Clone(twin.Logs)
	for i := range twin.Logs {
		twin.Logs[i].BlockHash = twin.Hash
	}
	r.Brindle.Pass(2)
	expect("a reorg that keeps the mint's transaction, height and time")

	second := slices.Clone(r.Brindle.Blocks)
	for _, branch := range [][]evmtest.Block{first, second, first} {
		height := r.Brindle.Tip().Number
		r.Brindle.Blocks = slices.Clone(branch)
		r.Brindle.Pass(int(height + 1 - r.Brindle.Tip().Number))
		expect("a reorg back to an earlier branch")
	}
}

func TestACursorCannotAskForEveryPastFinality(t *testing.T) {
	const head = 10 * resumeBlocks
	for oldest, isRefused := range map[uint64]bool{0: true, head - resumeBlocks: false} {
		point := index.Point{Block: head, Final: [protocol.Lanes]uint64{head, oldest, head}}
		if err := new(server).checkPoint(t.Context(), new(indexedLedger), point, head, true); (err != nil) != isRefused {
			t.Errorf("a cursor that waits for the finality of block %d gave %v", oldest, err)
		}
	}
}
