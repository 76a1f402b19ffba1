package client

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A view stands still at its block, as a node does that has been cut off. The deposit is minted 20 s before the question.
func TestALoneNodeThatIsCutOffDoesNotPassForCurrent(t *testing.T) {
	w := audittest.New(t, sender)
	w.Send(protocol.Deposits, sender, creditor, protocol.Unit)
	w.Brindle.Pass(1)
	c := &Client{deployment: audittest.Deployment}
	cutOff := func(side protocol.Side) *endpoint {
		end := w.End(side)
		end.RPC = must.Get(ethrpc.Current(t.Context(), end.RPC, anyAge))
		return &endpoint{Bridge: end, contract: end.Bridge, nodes: ethrpc.Dial(end.ChainID, "unused:"), maxHeadAge: defaultMaxHeadAge}
	}
	c.ashgrove, c.brindle = cutOff(protocol.Ashgrove), cutOff(protocol.Brindle)
	w.Relay()
	if got := statusOf(t, w, protocol.Deposits, 1); got.Stage != transfer.Minted {
		t.Fatalf("through current nodes it is %s", got.Stage)
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Unix(int64(w.Brindle.Tip().Time), 0).Add(20 * time.Second)))
		var found error
		if got, err := c.StatusOf(t.Context(), transfer.ID{Direction: protocol.Deposits, Number: 1}); err == nil {
			found = fmt.Errorf("a minted deposit is %s", got.Stage)
		}
		knownbug.Expect(t, "outside-5", "a minted deposit is", found)
	})
}
