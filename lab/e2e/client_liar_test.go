package e2e

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var (
	hexValue  = regexp.MustCompile(`"0x[0-9a-f]+"`)
	requestID = regexp.MustCompile(`"id":[0-9]+`)
)

// fuzzing returns a node that changes a digit in most of its replies, or else reverts, or claims to know anything.
func fuzzing(seed uint64) *nodeFront {
	var drawing sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	front := &nodeFront{alter: func(text []byte) []byte {
		drawing.Lock()
		defer drawing.Unlock()
		values, id := hexValue.FindAllIndex(text, -1), string(requestID.Find(text))
		switch kind := random.IntN(10); {
		case id == `"id":1` || kind < 2: // The first request is for the chain's ID.
		case kind == 2 && id != "":
			return []byte(`{"jsonrpc":"2.0",` + id + `,"error":{"code":3,"message":"execution reverted"}}`)
		case bytes.Contains(text, []byte(`"result":null`)):
			return bytes.Replace(text, []byte("null"), []byte(`{"blockNumber":"0x1","status":"0x1"}`), 1)
		case len(values) > 0:
			text[values[random.IntN(len(values))][1]-2] = "123456789"[random.IntN(9)]
		}
		return text
	}}
	front.sick.Store(true)
	return front
}

func TestANodeThatFuzzesItsRepliesChangesNothingThatTheCommandsSay(t *testing.T) {
	w := start(t, network.Options{})
	file := w.clientFile()
	for side, ledger := range []*client.NodeConfig{&file.Ashgrove, &file.Brindle} {
		node := w.net.Validators(protocol.Side(side))[0]
		ledger.URLs = nil
		for _, f := range []*nodeFront{fuzzing(uint64(side)), {later: 100 * time.Millisecond}, {later: 100 * time.Millisecond}} {
			ledger.URLs = append(ledger.URLs, f.serve(t, node))
		}
	}
	misled, order := w.connect(file.Config), client.Deposit(w.bob.Address(), 7*dollar, "rent")
	paid, err := misled.Pay(w.ctx, w.alice, order, client.WaitOptions{Final: true})
	w.must(err)
	if truth, err := w.Status(w.ctx, paid.Source.Hash); err != nil || paid.Stage != transfer.Minted || truth[0].Destination.Hash != paid.Destination.Hash {
		t.Fatalf("it says %+v, and the truth is %+v, %v", paid, truth, err)
	}
	batch := []client.Order{client.Burn(w.carol.Address(), dollar, "a"), client.Burn(w.carol.Address(), 2*dollar, "b")}
	if sent, err := misled.SendBatch(w.ctx, w.bob, batch); err != nil || sent.Repeat {
		t.Fatalf("the batch gave %+v, %v", sent, err)
	}

	var asking sync.WaitGroup
	asking.Go(func() {
		if sent, err := misled.Send(w.ctx, w.alice, order); err != nil || !sent.Repeat || sent.Tx != paid.Source.Hash {
			t.Errorf("a retry gave %+v, %v", sent, err)
		}
	})
	asking.Go(func() {
		if got, err := misled.Status(w.ctx, common.Hash{1}); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("a hash of nothing gave %+v, %v", got, err)
		}
	})
	asking.Go(func() {
		if got, err := misled.Balance(w.ctx, w.bob.Address()); err != nil || got.Ashgrove.Tokens != opening || got.Brindle.Tokens != 4*dollar {
			t.Errorf("the balance is %+v, %v", got, err)
		}
	})
	path := w.saved(file)
	for want, args := range map[string][]string{"Sound": {"audit", "--full"}, "running, epoch 0": {"admin", "status"}} {
		asking.Go(func() {
			if run := w.trestle(slices.Concat(args, []string{"--config", path})...); run.Finish() != nil || !strings.Contains(run.Out.String(), want) {
				t.Errorf("%v gave %s%s", args, &run.Out, &run.Err)
			}
		})
	}
	asking.Wait()
	w.trestle("admin", "pause", "--send", "--config", path, "--keystore", w.net.Keystore(network.AdminKey), "--password-file", w.net.PasswordFile()).
		Expect(0, "ashgrove: done", "brindle: done")
}
