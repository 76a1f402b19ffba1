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

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/testrig/evmtest"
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
	resumed := listen(t, second.url+"/v1/events?address="+alice.Hex(), stream.id)
	expectEvent(resumed, "reorg")
	expectEvent(resumed, "reorged 2")

	// A replica that never saw the old branch goes back to what was final.
	reorg := expectEvent(listen(t, late.url+"/v1/events?address="+alice.Hex(), stream.id), "reorg")
	if reorg.Block > fork || *reorg.Through < original.Block || !slices.Equal(reorg.Hashes, []common.Hash{world.Ashgrove.At(fork).Hash}) {
		t.Errorf("the blocks after %d were replaced, and it says %+v", fork, reorg)
	}

	// It cannot do that if the reorg was deeper than any lane waits.
	first.deposit(alice, bob, 3)
	world.Ashgrove.Pass(4)
	first.deposit(alice, bob, 4)
	second.index()
	expectEvent(resumed, "sent 3")
	expectEvent(resumed, "sent 4")
	world.Ashgrove.Rewind(fork + 2)
	world.Ashgrove.Pass(6)
	late.index()
	late.refuses("/v1/events?after="+resumed.id, http.StatusGone, "never saw them")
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
		attempts <- attempt{request.Header.Get("webhook-id"), slices.DeleteFunc(delivery.Events, func(e Event) bool { return e.Type == string(index.Blocks) })}
		w.WriteHeader(<-statuses)
	}))
	defer receiver.Close()

	r := startReplica(t)
	hook := Webhook{Config: webhook.Config{Name: "payouts", URL: receiver.URL, SecretFile: filepath.Join(t.TempDir(), "secret")}}
	r.Must(os.WriteFile(hook.SecretFile, []byte("whsec_"+base64.StdEncoding.EncodeToString(secret)+"\n"), 0o600))
	start := func() (stop func()) {
		source, err := r.newWebhookSource(hook, nil)
		r.Must(err)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { source.sender.Run(ctx, source) })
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

func TestAReceiverThatFollowsTheManualKeepsEveryEventThroughReorgs(t *testing.T) {
	r := startReplica(t)
	r.index()
	tips, err := r.store.Tips()
	r.Must(err)
	cursor, to := tips.Now(), newReceiver(t)
	to.mayLoseFinal = true // These reorgs are deeper than the lane waits.
	expect := func(after string) {
		t.Helper()
		r.index()
		for more := true; more; {
			messages, next, err := r.readEvents(t.Context(), cursor, nil)
			r.Must(err)
			more, cursor = next != cursor, next
			for _, m := range messages {
				to.take(m.Event)
			}
		}
		var types []string
		for _, event := range to.standing() {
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
	if final := to.standing()[2]; final.Block != mint.Number {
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
		if err := checkPoint(new(indexedLedger), point, head, true); (err != nil) != isRefused {
			t.Errorf("a cursor that waits for the finality of block %d gave %v", oldest, err)
		}
	}
}

func TestAnEventThatReplacesAVoidOneHasAnotherID(t *testing.T) {
	for kind, side := range map[string]protocol.Side{"sent": protocol.Ashgrove, "delivered": protocol.Brindle, "final": protocol.Brindle} {
		t.Run(kind, func(t *testing.T) {
			r, to := startReplica(t), newReceiver(t)
			to.mayLoseFinal = true
			ledger := r.Source(side.Outbound())
			if r.deposit(alice, bob, 5); kind != "sent" {
				r.Ashgrove.Pass(1)
				r.Relay()
			}
			block := ledger.Tip().Number
			if kind == "final" {
				ledger.Pass(1)
			}
			r.index()
			c := r.call(to).tell()
			before := to.standing()

			// The transaction returns at its old height and time.
			tx := ledger.At(block).Logs[0].TxHash
			ledger.Reorg(int(ledger.Tip().Number+1-block), true)
			for i := range ledger.At(block).Logs {
				ledger.At(block).Logs[i].TxHash = tx
			}
			r.index()
			c.tell()
			after := to.standing()
			if void, next := before[len(before)-1], after[len(after)-1]; len(after) != len(before) || next.Type != kind || next.ID == void.ID {
				t.Errorf("%+v was replaced by %+v: %q", void, next, to.log)
			}
		})
	}
}
