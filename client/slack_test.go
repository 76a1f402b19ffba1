package client

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/ethrpc"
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

// Bug clients-72. As in outside-19, but Brindle stamps each block 2 s ahead.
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
