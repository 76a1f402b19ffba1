package txmgr_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/txmgr"
	"trestle.example/trestle/internal/plumbing/keys"
)

const gwei = 1_000_000_000

var testKey = keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256(nil)))

// pool is a ledger of one account, with geth's rules for a mempool. A call's effect is that a block has its data.
type pool struct {
	ethrpc.Client
	mu       sync.Mutex
	chain    []*block
	blocks   map[common.Hash]*block
	pending  map[uint64]*types.Transaction
	offered  []*types.Transaction
	requests int

	balance           *big.Int
	baseFee, leastTip int64  // of the next block
	gasUsed, maxGas   uint64 // likewise
	isAlone           bool
	leastGas          uint64
	checksKnown       bool // Unlike geth, it checks a transaction that it holds again.
	refuse            func(tx *types.Transaction, included uint64) error
	hidesReceipts     bool
	hidesPending      bool
}

type block struct {
	ethrpc.Header
	txs []*types.Transaction // all up to this block
}

func newPool() *pool {
	p := &pool{blocks: map[common.Hash]*block{}, pending: map[uint64]*types.Transaction{}, balance: big.NewInt(9e18), baseFee: gwei}
	p.extend(nil)
	return p
}

func (p *pool) locked(do func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	do()
}

func (p *pool) tip() *block { return p.chain[len(p.chain)-1] }

func (p *pool) extend(txs []*types.Transaction) {
	b := &block{ethrpc.Header{
		Number: uint64(len(p.chain)), Hash: common.BigToHash(big.NewInt(int64(len(p.blocks) + 1))), Time: uint64(time.Now().Unix()), BaseFee: big.NewInt(p.baseFee),
		Gas: p.gasUsed, MaxGas: p.maxGas,
		IsAmsterdam: p.leastGas > 0,
	}, txs}
	p.chain, p.blocks[b.Hash] = append(p.chain, b), b
}

// mine makes so many blocks, 2 s apart.
func (p *pool) mine(blocks int) {
	for range blocks {
		time.Sleep(time.Second)
		p.locked(func() {
			txs := slices.Clip(p.tip().txs)
			for tx := p.pending[uint64(len(txs))]; tx != nil && !p.isShortOfGas(tx) && tx.GasFeeCap().Int64() >= p.baseFee && tx.GasTipCap().Int64() >= p.leastTip; tx = p.pending[uint64(len(txs))] {
				txs = append(txs, tx)
				delete(p.pending, tx.Nonce())
			}
			p.extend(txs)
		})
		time.Sleep(time.Second)
	}
}

// reorg replaces so many blocks with empty ones, and loses their transactions.
func (p *pool) reorg(depth int) {
	p.locked(func() {
		p.chain = p.chain[:len(p.chain)-depth]
		for range depth {
			p.extend(p.tip().txs)
		}
	})
}

// plant puts another program's transaction into the mempool.
func (p *pool) plant(nonce uint64, tip, feeCap int64) {
	p.locked(func() {
		p.pending[nonce] = types.NewTx(&types.DynamicFeeTx{Nonce: nonce, GasTipCap: big.NewInt(tip), GasFeeCap: big.NewInt(feeCap), Data: []byte("foreign")})
	})
}

// mined returns the data of every transaction in a block.
func (p *pool) mined() (data []string) {
	p.locked(func() {
		for _, tx := range p.tip().txs {
			data = append(data, string(tx.Data()))
		}
	})
	return data
}

func (p *pool) offers() (txs []*types.Transaction) {
	p.locked(func() { txs = slices.Clone(p.offered) })
	return txs
}

// signed returns the hashes of the transactions that were offered.
func (p *pool) signed() map[common.Hash]bool {
	hashes := map[common.Hash]bool{}
	for _, tx := range p.offers() {
		hashes[tx.Hash()] = true
	}
	return hashes
}

func (p *pool) job(data string) txmgr.Job {
	return txmgr.Job{
		Done: func(_ context.Context, head ethrpc.Header) (bool, error) {
			return ask(p, func() (bool, error) {
				return slices.ContainsFunc(p.blocks[head.Hash].txs, func(tx *types.Transaction) bool { return string(tx.Data()) == data }), nil
			})
		},
		Next: func(context.Context, ethrpc.Header) (txmgr.Call, error) {
			return txmgr.Call{To: &common.Address{1}, Data: []byte(data)}, nil
		},
	}
}

func ask[T any](p *pool, answer func() (T, error)) (T, error) {
	time.Sleep(time.Millisecond)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests++
	return answer()
}

func (p *pool) Head(context.Context) (ethrpc.Header, error) {
	return ask(p, func() (ethrpc.Header, error) { return p.tip().Header, nil })
}

func (p *pool) HeaderByNumber(_ context.Context, number uint64) (ethrpc.Header, error) {
	return ask(p, func() (ethrpc.Header, error) { return p.chain[number].Header, nil })
}

func (p *pool) Nonce(_ context.Context, _ common.Address, at common.Hash) (uint64, error) {
	return ask(p, func() (uint64, error) { return uint64(len(p.blocks[at].txs)), nil })
}

func (p *pool) PendingNonce(context.Context, common.Address) (uint64, error) {
	return ask(p, func() (uint64, error) {
		nonce := uint64(len(p.tip().txs))
		for p.pending[nonce] != nil && !p.hidesPending {
			nonce++
		}
		return nonce, nil
	})
}

func (p *pool) Balance(context.Context, common.Address, common.Hash) (*big.Int, error) {
	return ask(p, func() (*big.Int, error) { return p.balance, nil })
}

func (p *pool) SuggestTip(context.Context) (*big.Int, error) {
	return ask(p, func() (*big.Int, error) { return big.NewInt(gwei), nil })
}

func (p *pool) EstimateGas(_ context.Context, call ethereum.CallMsg, _ common.Hash) (uint64, error) {
	if string(call.Data) == "bad" {
		return 0, errors.New("execution reverted")
	}
	return ask(p, func() (uint64, error) { return 80_000, nil })
}

func (p *pool) Receipt(_ context.Context, hash common.Hash) (ethrpc.Receipt, error) {
	return ask(p, func() (ethrpc.Receipt, error) {
		for _, b := range p.chain {
			if i := slices.IndexFunc(b.txs, func(tx *types.Transaction) bool { return tx.Hash() == hash }); i >= 0 && !p.hidesReceipts {
				return ethrpc.Receipt{Block: b.Number, BlockHash: b.Hash, Succeeded: string(b.txs[i].Data()) != "fails"}, nil
			}
		}
		return ethrpc.Receipt{}, ethrpc.ErrNotFound
	})
}

// refusal is a node's error reply.
type refusal string

func (r refusal) Error() string { return string(r) }
func (refusal) ErrorCode() int  { return -32000 }

// refuseOver refuses, in those words, a transaction that may cost more than so many wei.
func refuseOver(wei int64, words string) func(*types.Transaction, uint64) error {
	return func(tx *types.Transaction, _ uint64) error {
		if tx.Cost().Cmp(big.NewInt(wei)) > 0 {
			return refusal(words)
		}
		return nil
	}
}

func (p *pool) Send(_ context.Context, tx *types.Transaction) error {
	_, err := ask(p, func() (none struct{}, _ error) {
		p.offered = append(p.offered, tx)
		included, old := uint64(len(p.tip().txs)), p.pending[tx.Nonce()]
		switch {
		case old != nil && old.Hash() == tx.Hash() && !p.checksKnown:
			return none, refusal("already known")
		case p.isShortOfGas(tx):
			return none, refusal("insufficient gas for floor data gas cost")
		case tx.Nonce() < included:
			return none, refusal("nonce too low")
		case old != nil && old.Hash() == tx.Hash():
			return none, refusal("already known")
		case old != nil && (tx.GasTipCap().Int64()*10 < old.GasTipCap().Int64()*11 || tx.GasFeeCap().Int64()*10 < old.GasFeeCap().Int64()*11):
			return none, refusal("replacement transaction underpriced")
		}
		if p.refuse != nil {
			if err := p.refuse(tx, included); err != nil {
				return none, err
			}
		}
		p.pending[tx.Nonce()] = tx
		return none, nil
	})
	return err
}

func (*pool) Parallel(ctx context.Context, tasks ...ethrpc.Task) (err error) {
	for _, task := range tasks {
		err = errors.Join(err, task(ctx))
	}
	return err
}

func (p *pool) IsAlone() (is bool) {
	p.locked(func() { is = p.isAlone })
	return is
}

func (p *pool) account() *txmgr.Account { return txmgr.NewAccount(p, 1, testKey, 500) }

// ensuring is a call of Ensure that is under way.
type ensuring struct {
	cancel func()
	ended  chan struct{}
	result txmgr.Result
	err    error
}

func ensure(t *testing.T, account *txmgr.Account, job txmgr.Job) *ensuring {
	ctx, cancel := context.WithCancel(t.Context())
	e := &ensuring{cancel: cancel, ended: make(chan struct{})}
	go func() {
		defer close(e.ended)
		e.result, e.err = txmgr.Ensure(ctx, account, job)
	}()
	t.Cleanup(func() { _ = e.end() })
	return e
}

// end returns the call's error, which is context.Canceled if it was still waiting.
func (e *ensuring) end() error {
	e.cancel()
	<-e.ended
	return e.err
}

func highestTip(txs []*types.Transaction) int64 {
	return slices.MaxFunc(txs, (*types.Transaction).GasTipCapCmp).GasTipCap().Int64()
}

func noncesOf(txs []*types.Transaction) string {
	nonces := map[uint64]bool{}
	for _, tx := range txs {
		nonces[tx.Nonce()] = true
	}
	return fmt.Sprint(slices.Sorted(maps.Keys(nonces)))
}
