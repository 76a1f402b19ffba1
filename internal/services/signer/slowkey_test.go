package signer

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/protocol"
)

// countedKey counts its signatures.
type countedKey struct {
	keys.Key
	signatures int
}

func (k *countedKey) Sign(digest common.Hash) ([65]byte, error) {
	k.signatures++
	return k.Key.Sign(digest)
}

// A step signs one checkpoint after another, so a key in a KMS costs it the count of its signatures times their latency.
func TestScaleASlowKeyKeepsUp(t *testing.T) {
	const latency, peak = 100 * time.Millisecond, 300
	for _, c := range []struct{ blockSeconds, size, timesPeak int }{
		{12, protocol.DefaultDepositCheckpointSize, 1}, {12, protocol.DefaultDepositCheckpointSize, 5},
		{1, protocol.DefaultPayoutCheckpointSize, 1}, {1, protocol.DefaultPayoutCheckpointSize, 5},
	} {
		w, key := newWorld(t), &countedKey{Key: testKey}
		w.resize(uint32(c.size))
		w.attester = NewAttester(testRoute, w.source, w.destination, key, memoryStore{}, maxHeadAge)
		w.source.Idle(10)
		w.run()
		perBlock, blocks, most := peak*c.timesPeak*c.blockSeconds, scaled(5, 12), 0
		for range blocks {
			key.signatures = 0
			w.source.Mine(dollars(perBlock, 10)...)
			w.run()
			most = max(most, key.signatures)
		}
		final := (blocks + 1 - int(testConfirmations[0])) * perBlock
		if height, lane := w.newest(); height.Total() != uint64(final) || lane != uint64(final/c.size*c.size) {
			t.Fatalf("%d transfers are final, and the checkpoints reach %d and %d", final, height.Total(), lane)
		}
		spent := time.Duration(most) * latency
		t.Logf("%d times peak in blocks of %d s: at most %d signatures a block, which take %s", c.timesPeak, c.blockSeconds, most, spent)
		if spent >= time.Duration(c.blockSeconds)*time.Second {
			t.Error("the signer would fall behind")
		}
	}
}
