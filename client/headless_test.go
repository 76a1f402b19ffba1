package client

import (
	"encoding/json"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

// heardFrom returns a reading in which every signer has answered, with one of the heads.
func heardFrom(t *testing.T, heads ...uint64) *feed.Heads {
	var urls []string
	for _, head := range heads {
		signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(protocol.Page{Head: head, State: protocol.Abstaining})
		}))
		t.Cleanup(signer.Close)
		urls = append(urls, signer.URL)
	}
	for range 60 { // A reading gives up on a signer after 2 s, which a busy machine can take.
		heard := feed.Reader{}.Heads(urls)
		for range 100 {
			if heard.AreReached(protocol.Ashgrove, math.MaxUint64) && heard.AreReached(protocol.Brindle, math.MaxUint64) {
				return heard
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	t.Fatal("the signers do not answer")
	return nil
}

// Bug clients-79. Two signers are down. A third has restarted, and cannot reach its nodes. The client's nodes are current.
func TestASignerWithoutAHeadHoldsUpNoMoreThanOneThatIsDown(t *testing.T) {
	t.Parallel()
	heard := heardFrom(t, 100, 100, 0)
	// ends reports whether a question gets an answer, or an error, within ten minutes.
	ends := func(t *testing.T, isUp bool, question absence) (ended bool) {
		synctest.Test(t, func(*testing.T) {
			clock := &signersClock{ask: func() feed.Lead { return feed.Lead{IsWitnessed: isUp} }, askHeads: func() *feed.Heads { return heard }}
			for block := uint64(100); block < 700 && !ended; block++ {
				header := ethrpc.Header{Number: block, Hash: common.BigToHash(new(big.Int).SetUint64(block)), Time: uint64(time.Now().Unix())}
				at := &endpoint{clock: clock, view: &ethrpc.View{Block: header}}
				_, _ = question.provedBy(views{at, at}) // Bug clients-89: a status and a wait begin each look so.
				proved, doubt := question.showsCurrent(views{at, at}, protocol.Sides[:]...)
				ended = proved || doubt != nil
				time.Sleep(time.Second)
			}
		})
		return ended
	}
	for name, question := range map[string]absence{"a status": {}, "a payment": {Paid: [2]uint64{protocol.Ashgrove: 101}}} {
		t.Run(name, func(t *testing.T) {
			if !ends(t, false, question) {
				t.Fatal("it does not end while the third signer is down")
			}
			if !ends(t, true, question) {
				t.Error("it still waits after ten minutes")
			}
		})
	}
}
