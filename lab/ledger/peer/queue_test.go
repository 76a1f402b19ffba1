package peer

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
)

func TestGrowingABatchLeavesTheQueueAlone(t *testing.T) {
	numbered := func(nonce uint64) offer { return offer{tx: types.NewTx(&types.LegacyTx{Nonce: nonce})} }
	var l link
	l.enqueue(numbered(1), numbered(2))
	batch, _ := l.take(1)
	batch = append(batch, numbered(3))
	if rest, _ := l.take(1); len(batch) != 2 || rest[0].tx.Nonce() != 2 {
		t.Fatalf("the queue now holds transaction %d", rest[0].tx.Nonce())
	}
}
