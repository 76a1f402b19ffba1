package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
)

// Bug outside-19. Brindle makes a block at each whole second, and its nodes get each 2.7 s later. The transfer is in the block
// that was made 0.3 s before the question.
func TestNodesThatLagALittleProveNoAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = 2700 * time.Millisecond
		sent := time.Now().Unix()
		time.Sleep(300 * time.Millisecond)
		var missing absence
		for range 100 {
			stamp := time.Now().Add(-lag).Unix()
			at := &endpoint{view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, byte(stamp)}, Time: uint64(stamp)}}}
			if proved, _ := missing.provedBy(views{at, at}, protocol.Brindle); proved {
				if stamp < sent {
					t.Errorf("a block from %d s before the transfer's proved it absent", sent-stamp)
				}
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		t.Error("no block proved anything")
	})
}

// lagging is a node of a ledger that makes a block at each whole second.
type lagging struct {
	ethrpc.Client
	by time.Duration
}

func (l lagging) Head(context.Context) (ethrpc.Header, error) {
	stamp := uint64(time.Now().Add(-l.by).Unix())
	return ethrpc.Header{Number: stamp, Hash: common.Hash{1, byte(stamp)}, Time: stamp}, nil
}

// The same for the wait of the audit and the admin.
func TestNodesThatLagALittleShowNoNewBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(300 * time.Millisecond)
		node, asked := lagging{by: 2700 * time.Millisecond}, time.Now()
		err := ethrpc.AwaitNewBlock(t.Context(), node, ethrpc.Freshness{})
		if head, _ := node.Head(t.Context()); err != nil || int64(head.Time) <= asked.Unix() {
			t.Errorf("the wait ended at a block from %d s before the question: %v", asked.Unix()-int64(head.Time), err)
		}
	})
}

// Bug clients-72. As in outside-19, but Brindle stamps each block 2 s ahead, and no signer is further on than these nodes.
func TestALedgerThatStampsAheadHidesNoLag(t *testing.T) {
	var found error
	synctest.Test(t, func(t *testing.T) {
		const lag, ahead = 2700 * time.Millisecond, 2
		sent := time.Now().Unix()
		time.Sleep(300 * time.Millisecond)
		var missing absence
		for range 50 {
			made := time.Now().Add(-lag).Unix()
			at := &endpoint{view: &ethrpc.View{Block: ethrpc.Header{Hash: common.Hash{1, byte(made)}, Time: uint64(made + ahead)}}}
			if proved, _ := missing.provedBy(views{at, at}, protocol.Brindle); proved {
				if made < sent {
					found = fmt.Errorf("a block from %d s before the transfer's proved it absent", sent-made)
				}
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	knownbug.Expect(t, "clients-72", "proved it absent", found)
}

// Bug clients-72, with signers. The transfer is in block 100, and every block is stamped ahead.
func TestTheSignersHeadsShowALagThatTheStampsHide(t *testing.T) {
	const hangs, far = 1, 1 << 40
	for name, heads := range map[string][]uint64{
		"all honest":          {100, 100, 100, 100, 100},
		"two that understate": {2, 2, 100, 100, 100},
		"two without a head":  {0, 0, 100, 100, 100},
		"two that overstate":  {far, far, 100, 100, 100},
		"two that hang":       {hangs, hangs, 100, 100, 100},
		"only one listed":     {100},
	} {
		t.Run(name, func(t *testing.T) {
			var signers []string
			for _, head := range heads {
				signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if head == hangs {
						<-r.Context().Done()
						return
					}
					_ = json.NewEncoder(w).Encode(protocol.Page{Head: head})
				}))
				t.Cleanup(func() { signer.CloseClientConnections(); signer.Close() })
				signers = append(signers, signer.URL)
			}
			var missing absence
			clock, stamp := newSignersClock(feed.Reader{}, signers), uint64(time.Now().Unix())
			provedBy := func(block uint64) bool {
				at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Number: block, Hash: common.Hash{1, byte(block)}, Time: stamp + 60*(block-98)}}}
				proved, _ := missing.provedBy(views{at, at}, protocol.Sides[:]...)
				return proved
			}
			provedBy(98)
			for deadline := time.Now().Add(30 * time.Second); !provedBy(100); time.Sleep(20 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the signers' own block proves nothing")
				}
			}
			if provedBy(99) {
				t.Error("a block from before the transfer's proved it absent")
			}
		})
	}
}

// Bug clients-73. No block reaches the heads that the signers first gave. Then three honest ones are at block 95.
func TestTheSignersHeadsAreAskedForAgain(t *testing.T) {
	const down, far = 1, 1 << 40
	for name, c := range map[string]struct{ first, then []uint64 }{
		"a liar while two were down":  {[]uint64{far, 95, 95, down, down}, []uint64{far, 95, 95, 95, down}},
		"a reorg to a shorter branch": {[]uint64{100, 100, 100, 100, 100}, []uint64{95, 95, 95, 95, 95}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var signers []string
			var heads atomic.Pointer[[]uint64]
			heads.Store(&c.first)
			for i := range c.first {
				signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					if head := (*heads.Load())[i]; head == down {
						w.WriteHeader(http.StatusBadGateway)
					} else {
						_ = json.NewEncoder(w).Encode(protocol.Page{Head: head})
					}
				}))
				t.Cleanup(signer.Close)
				signers = append(signers, signer.URL)
			}
			var news absence
			clock, stamp := newSignersClock(feed.Reader{}, signers), uint64(time.Now().Unix())
			provedBy := func(block uint64) bool {
				at := &endpoint{clock: clock, view: &ethrpc.View{Block: ethrpc.Header{Number: block, Hash: common.BigToHash(bigOf(block)), Time: stamp + 60*(block-93)}}}
				proved, _ := news.provedBy(views{at, at}, protocol.Sides[:]...)
				return proved
			}
			await := func(block uint64) {
				t.Helper()
				for deadline := time.Now().Add(30 * time.Second); !provedBy(block); time.Sleep(20 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatalf("block %d proves nothing", block)
					}
				}
			}
			provedBy(93)
			await(far)
			if provedBy(95) {
				t.Fatal("a block below the signers' heads is a proof")
			}
			heads.Store(&c.then)
			await(95)
			if provedBy(94) {
				t.Error("a block below the signers' new heads is a proof")
			}
		})
	}
}
