package signer

import (
	"testing"
	"testing/synctest"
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

// kmsKey is a slow key whose signatures do not wait for each other.
type kmsKey struct{ slowKey }

func (*kmsKey) AtOnce() int { return 8 }

func TestARestartBehindABacklogSignsSideBySide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, checkpoints, size = 100 * time.Millisecond, maxLaneSignatures, 4
		w := newWorld(t)
		w.resize(size)
		w.source.Mine(dollars(checkpoints*size, 10)...)
		w.source.Idle(10)
		w.attester = NewAttester(testRoute, w.source, w.destination, &kmsKey{slowKey{testKey, latency}}, memoryStore{}, maxHeadAge)
		began := time.Now()
		w.run()
		if height, lane := w.newest(); height.Total() != checkpoints*size || lane != checkpoints*size {
			t.Fatalf("the checkpoints reach %d and %d", height.Total(), lane)
		}
		if took, want := time.Since(began), (1+checkpoints/8)*latency; took != want {
			t.Errorf("one height and %d lane checkpoints took %s, want %s", checkpoints, took, want)
		}
	})
}

// A hardware module signs one checkpoint after another, so it costs a step the count of its signatures times their latency.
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
