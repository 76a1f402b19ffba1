package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// dropFor tells a waiter, at one block after another, that its transaction has left its block. It returns how the wait ended.
func dropFor(blocks uint64, age time.Duration, denial error) error {
	w := waiter{inBlock: &transfer.Transfer{Direction: protocol.Deposits}}
	for block := range blocks {
		head := ethrpc.Header{Number: 100 + block, Hash: common.Hash{1, byte(block)}, Time: uint64(time.Now().Add(-age).Unix())}
		at := &endpoint{view: &ethrpc.View{Block: head}}
		if over, err := w.dropped(views{at, at}, denial); over {
			return err
		}
	}
	return nil
}

func TestAWaitEndsWhenAReorgLeavesItsTransactionInThePool(t *testing.T) {
	if err := dropFor(60, -time.Second, nil); !errors.Is(err, ErrUnconfirmed) {
		t.Errorf("after 60 blocks: %v", err)
	}
}

func TestOnlyABlockMadeSinceProvesThatATransactionWasDropped(t *testing.T) {
	if err := dropFor(60, 30*time.Second, ErrUnknown); err != nil {
		t.Errorf("on the word of a node that lags: %v", err)
	}
	if err := dropFor(60, -time.Second, ErrUnknown); !errors.Is(err, ErrReorged) {
		t.Errorf("on the word of a current node: %v", err)
	}
}

// The clock is 20 s slow, and Ashgrove's only node is as far behind, so its blocks look new. Brindle's show that they are not.
func TestASlowClockDoesNotHideANodesLag(t *testing.T) {
	var missing absence
	for block := range int64(25) {
		at := func(ahead int64) *endpoint {
			return &endpoint{view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, byte(block)}, Time: uint64(time.Now().Unix() + block + ahead)}}}
		}
		if proved, _ := missing.provedBy(views{at(0), at(20)}, protocol.Ashgrove); proved && block < 10 || !proved && block >= 20 {
			t.Errorf("after %d blocks, proved is %t", block, proved)
		}
	}
}

// The clock is a minute slow, and the nodes of both ledgers are as far behind, so they lack a transaction of a moment ago.
func TestASlowClockDoesNotHideTheLagOfBothLedgers(t *testing.T) {
	const slow, lag, dead = time.Minute, time.Minute, time.Duration(1)
	for name, leads := range map[string][]time.Duration{
		"honest signers":       {slow, slow, slow, slow, slow},
		"two that are down":    {dead, slow, dead, slow, slow},
		"four that are down":   {dead, dead, dead, dead, slow},
		"two down, two slow":   {dead, dead, 0, -time.Hour, slow},
		"two that are slow":    {0, -time.Hour, slow, slow, slow},
		"two that are far off": {time.Hour, time.Hour, slow, slow, slow},
	} {
		var signers []string
		for _, lead := range leads {
			signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(lead).UTC().Format(http.TimeFormat))
			}))
			if t.Cleanup(signer.Close); lead == dead {
				signer.Close()
			}
			signers = append(signers, signer.URL)
		}
		var missing absence
		clock, asked := newSignersClock(feed.Reader{}, signers), time.Now()
		provedBy := func(block byte, stamped time.Time) bool {
			at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, block}, Time: uint64(stamped.Unix())}}}
			proved, _ := missing.provedBy(views{at, at}, protocol.Sides[:]...)
			return proved
		}
		for block, isKnown := byte(0), false; !isKnown || block < 2; block++ {
			if _, isKnown = clock.correct(asked); provedBy(block, time.Now().Add(slow-lag)) {
				t.Fatalf("with %s, a block from before the question proved an absence", name)
			}
			time.Sleep(20 * time.Millisecond)
		}
		if !provedBy(255, time.Now().Add(slow+time.Second)) {
			t.Errorf("with %s, a block from after the question proves nothing", name)
		}
	}
}

// The same, while all the signers are out of reach.
func TestASlowClockDoesNotHideTheLagOfBothLedgersWithoutSigners(t *testing.T) {
	const slow, lag = time.Minute, time.Minute
	var missing absence
	var found error
	clock := &signersClock{askedAt: time.Now()}
	for block := range byte(2) {
		stamped := time.Now().Add(slow - lag)
		at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, block}, Time: uint64(stamped.Unix())}}}
		if proved, _ := missing.provedBy(views{at, at}, protocol.Sides[:]...); proved {
			found = errors.New("a block from before the question proved an absence")
		}
	}
	knownbug.Expect(t, "clients-24", "proved an absence", found)
}

// A liar sides first with the node that has the transaction's block, and then with one that is a second behind.
func TestAViewThatStepsBackIsNoReorg(t *testing.T) {
	tx := common.Hash{7}
	for name, isAlone := range map[string]bool{"below the transaction's block": false, "with one node of the other ledger": true} {
		w := waiter{tx: tx, inBlock: &transfer.Transfer{Direction: protocol.Deposits, Source: transfer.Tx{Hash: tx, Block: 100}}}
		other := &endpoint{view: new(ethrpc.View)}
		first := uint64(98)
		if isAlone {
			other.isAlone, other.doubt, first = true, ErrCannotTell, 101
		}
		for block := first; block < first+2; block++ {
			at := &endpoint{view: &ethrpc.View{Block: ethrpc.Header{Number: block, Hash: common.Hash{1, byte(block)}, Time: uint64(time.Now().Unix()) + 1}}}
			if over, err := w.dropped(views{at, other}, nil); over || w.last != nil {
				t.Errorf("%s, it reports %+v, %v", name, w.last, err)
			}
		}
	}
}
