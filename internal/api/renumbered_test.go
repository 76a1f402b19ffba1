package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"trestle.example/trestle/internal/knownbug"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// A reorg swaps two deposits, and both are minted. The replica follows Brindle, but has only the lost branch of Ashgrove.
func TestAMintedDepositIsNotCalledConfirmingFromALostBranch(t *testing.T) {
	r := startReplica(t)
	fork := r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 5)
	r.deposit(alice, carol, 7)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.deposit(alice, carol, 7)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(4)
	r.Relay()
	r.nodes[protocol.Brindle].announce()
	r.Must(r.ledgers[protocol.Brindle].follow(t.Context()))

	var found error
	if reply := r.request("/v1/transfers/deposits/0/2"); reply.Code != http.StatusServiceUnavailable {
		var got OneTransfer
		r.Must(json.Unmarshal(reply.Body.Bytes(), &got))
		if got.Transfer.Recipient != carol || got.AsOf.Brindle != r.Brindle.Tip().Number {
			t.Fatalf("%d %s", reply.Code, reply.Body)
		}
		if got.Transfer.Stage != transfer.Minted {
			found = fmt.Errorf("it is %s, as of the block that minted it", got.Transfer.Stage)
		}
	}
	r.index()
	if got := fetch[OneTransfer](r, "/v1/transfers/deposits/0/1").Transfer; got.Recipient != carol || got.Stage != transfer.Minted {
		t.Fatalf("%+v", got)
	}
	knownbug.Expect(t, "outside-21", "it is confirming", found)
}
