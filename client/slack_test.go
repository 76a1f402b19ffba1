package client

import (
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
	var found error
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
					found = fmt.Errorf("a block from %d s before the transfer's proved it absent", sent-stamp)
				}
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
		t.Error("no block proved anything")
	})
	knownbug.Expect(t, "outside-19", "proved it absent", found)
}
