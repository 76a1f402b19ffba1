package coordinator

import (
	"bytes"
	"encoding/json"
	"testing"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// Two honest signers are one short of a quorum. No reply makes up for the third, or spoils its signature when it comes.
func FuzzSignerReplies(f *testing.F) {
	source := bridgetest.New(protocol.Deposits, [3]uint32{1, 1, 1})
	checkpoint := source.Outbox(source.Mine(small).Number)
	for _, key := range []int{0, 50} { // an honest signer's signature again, and an outsider's
		raw, _ := evmtest.Key(key).Sign(bridgetest.Deployment.Leg(protocol.Deposits).Digest(0, checkpoint))
		text, _ := json.Marshal(protocol.Page{Checkpoints: []protocol.SignedCheckpoint{{Lanes: checkpoint, Signature: protocol.NewSignature(raw)}}})
		f.Add(text)
	}
	f.Add([]byte(`{"checkpoints":[null,{"lanes":[{"count":18446744073709551615},{"count":2}]}]}`))

	f.Fuzz(func(t *testing.T, reply []byte) {
		page, err := feed.Decode(bytes.NewReader(reply))
		if err != nil {
			return
		}
		if len(page.Checkpoints) > protocol.MaxPageSize {
			t.Fatalf("a page of %d checkpoints was let through", len(page.Checkpoints))
		}
		w := newWorld(t, protocol.Deposits, false)
		w.mine(1, small)
		w.sign(0, 1)
		_, _ = w.relayer.AddSignatures(4, page)
		w.expect()
		w.sign(2)
		w.expect("0: [1 0 0]")
	})
}
