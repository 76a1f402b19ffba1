package chain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
)

// cachedBlocks bounds each of go-ethereum's caches of decoded blocks. Its own bound is a constant 256,
// which suits blocks of 200 transactions and is gigabytes with blocks of 3,600.
const cachedBlocks = 12

// blockCaches are private to go-ethereum.
type blockCaches struct {
	blocks   *lru.Cache[common.Hash, *types.Block]
	bodies   *lru.Cache[common.Hash, *types.Body]
	receipts *lru.Cache[common.Hash, []*types.Receipt]
}

func findCaches(chain *core.BlockChain) blockCaches {
	return blockCaches{
		findCache[*types.Block](chain, "blockCache"),
		findCache[*types.Body](chain, "bodyCache"),
		findCache[[]*types.Receipt](chain, "receiptsCache"),
	}
}

func findCache[V any](chain *core.BlockChain, name string) *lru.Cache[common.Hash, V] {
	return privateField(chain, name).Interface().(*lru.Cache[common.Hash, V])
}

// admit caches a new head as it was executed, senders and all, which spares its readers working them out again.
func (c blockCaches) admit(head *types.Block) {
	c.blocks.Add(head.Hash(), head)
	trim(c.blocks)
	trim(c.bodies)
	trim(c.receipts)
}

func trim[V any](cache *lru.Cache[common.Hash, V]) {
	oldestFirst := cache.Keys()
	for _, key := range oldestFirst[:max(0, len(oldestFirst)-cachedBlocks)] {
		cache.Remove(key)
	}
}
