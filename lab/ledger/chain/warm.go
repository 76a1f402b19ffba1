package chain

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
)

const (
	maxWarmers = 8
	// maxWarmedGas leaves out batches: rehearsing one takes as long as executing it.
	maxWarmedGas = 1_000_000
)

// warm rehearses transactions on several cores and throws the results away, so that the real execution
// finds their trie nodes in the cache. go-ethereum's own prefetcher shares one trie reader, and with it one
// lock, so it reads no faster than a single core does.
func (c *Chain) warm(parent, header *types.Header, txs []*types.Transaction) (stop func()) {
	var (
		taken   atomic.Int64
		warmers sync.WaitGroup
	)
	for range min(maxWarmers, runtime.GOMAXPROCS(0)/2, len(txs)/16) {
		warmers.Go(func() {
			world, err := c.blocks.StateAt(parent.Root, parent.Number, parent.Time)
			if err != nil {
				return // the real execution will report it
			}
			evm := vm.NewEVM(core.NewEVMBlockContext(header, c.blocks, &header.Coinbase), world, c.blocks.Config(), vm.Config{})
			defer evm.Release()
			evm.SetJumpDestCache(c.blocks.JumpDestCache())
			for i := taken.Add(1); i <= int64(len(txs)); i = taken.Add(1) {
				if tx := txs[i-1]; tx.Gas() <= maxWarmedGas {
					c.rehearse(evm, tx)
				}
			}
		})
	}
	return func() {
		taken.Store(int64(len(txs)))
		warmers.Wait()
	}
}

func (c *Chain) rehearse(evm *vm.EVM, tx *types.Transaction) {
	message, err := core.TransactionToMessage(tx, c.signer, evm.Context.BaseFee)
	if err != nil {
		return
	}
	message.SkipNonceCheck()
	_, _ = core.ApplyMessage(evm, message, nil) // only its reads matter
	evm.StateDB.Finalise(evm.GetRules())
}
