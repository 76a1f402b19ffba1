package evmtest

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/triedb"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
)

// Chain is a ledger on the caller's clock. It remembers every branch that it has had, so that a Node can lag.
type Chain struct {
	// Release makes Deploy create the contracts of an earlier release.
	Release bridge.Release

	EVM
	Blocks  []Block // the canonical branch
	History []Branch

	// Mempool holds the last signed transaction that a Node accepted, until it is mined and joins Included.
	Mempool  *types.Transaction
	Included []*types.Transaction
	// MinTip is the least tip, in wei, that gets a signed transaction into a block.
	MinTip int64
	// ExtraGas is charged to each signed transaction before it runs, as a rollup charges for data.
	ExtraGas uint64
	// OtherCode has creation code, by a contract's name, that Deploy uses in place of the compiled one.
	OtherCode map[string][]byte
	// Finalized is the block that nodes report for both tags. Only the caller moves it.
	Finalized uint64

	clock   *time.Time
	pending []Tx
	hashes  uint64
	backed  common.Address // the BackedToken, which Deploy sets on Brindle
	past    *past          // set by Age
}

// Branch is a chain of blocks that became canonical at some time.
type Branch struct {
	Published time.Time
	Blocks    []Block
}

// Block is a block and the state after it. Its Receipt has all its logs, and otherwise is its last transaction's.
type Block struct {
	ethrpc.Header
	Receipt
	Txs   []Tx
	State *state.StateDB
}

// NewChain returns a chain with an empty genesis block.
func NewChain(chainID uint64, clock *time.Time) *Chain {
	// Preimages let a dump of the state name addresses and slots, of which the trie knows only the hashes.
	database := state.NewDatabase(triedb.NewDatabase(rawdb.NewMemoryDatabase(), &triedb.Config{Preimages: true}), nil)
	empty, _ := state.New(types.EmptyRootHash, database) // The empty root always exists.
	c := &Chain{EVM: NewEVM(chainID), clock: clock}
	c.publish([]Block{{Header: ethrpc.Header{Hash: c.newHash(), Time: c.now(), BaseFee: common.Big1}, State: empty}})
	return c
}

// EmulateArbitrum makes block.number that of a parent chain with 12 s blocks. A stand-in for the ArbSys precompile
// answers every call with the chain's own number, which it is given as PREVRANDAO. Call it before Deploy.
func (c *Chain) EmulateArbitrum() {
	c.isArbitrum = true
	c.Tip().State.SetCode(common.BytesToAddress([]byte{100}), common.FromHex("445f5260205ff3"), 0)
}

// Clone returns a chain with the same past and its own future.
func (c *Chain) Clone(clock *time.Time) *Chain {
	clone := *c
	clone.clock, clone.Blocks, clone.History = clock, slices.Clone(c.Blocks), slices.Clip(c.History)
	clone.pending, clone.Included = slices.Clip(c.pending), slices.Clip(c.Included)
	return &clone
}

// Tip is the newest block.
func (c *Chain) Tip() *Block { return &c.Blocks[len(c.Blocks)-1] }

// At is the canonical block with that number.
func (c *Chain) At(number uint64) *Block { return &c.Blocks[number-c.Blocks[0].Number] }

// clocks guards every chain's clock, since two chains that share one may be asked at the same time.
var clocks sync.Mutex

func (c *Chain) time() time.Time {
	clocks.Lock()
	defer clocks.Unlock()
	return *c.clock
}

func (c *Chain) now() uint64 { return uint64(c.time().Unix()) }

func (c *Chain) newHash(salt ...any) common.Hash {
	c.hashes++
	return crypto.Keccak256Hash(fmt.Append(nil, c.Rules.ChainID, c.hashes, salt))
}

// publishing guards every chain's blocks, since a served Node may still be answering a request that its client has given up.
var publishing sync.RWMutex

func (c *Chain) publish(blocks []Block) {
	publishing.Lock()
	defer publishing.Unlock()
	c.Blocks, c.History = blocks, append(c.History, Branch{c.time(), blocks})
}

// extend returns the branch with one more block.
func (c *Chain) extend(branch []Block, timestamp uint64, txs []Tx) []Block {
	parent := branch[len(branch)-1]
	b := Block{Txs: txs, State: parent.State, Header: ethrpc.Header{
		Number: parent.Number + 1, Hash: c.newHash(parent.Hash), Parent: parent.Hash, Time: timestamp, BaseFee: parent.BaseFee,
		IsAmsterdam: c.Rules.IsAmsterdam(common.Big1, timestamp),
	}}
	if len(txs) > 0 {
		b.State = b.State.Copy()
	}
	for _, tx := range txs {
		receipt, err := c.Apply(b.Header, b.State, tx)
		b.Receipt = Receipt{receipt.GasUsed, receipt.PeakGas, cmp.Or(err, receipt.Err), append(b.Logs, receipt.Logs...)}
	}
	for i := range b.Logs {
		b.Logs[i].Index = uint(i)
	}
	b.HasLogs = len(b.Logs) > 0
	return append(branch, b)
}

// Mine moves the clock on by a second, and adds a block with only this transaction, unless it fails.
func (c *Chain) Mine(tx Tx) error {
	c.Wait(1)
	blocks := c.extend(c.Blocks, c.now(), []Tx{tx})
	if err := blocks[len(blocks)-1].Err; err != nil {
		return bridge.Explain(err)
	}
	c.publish(blocks)
	return nil
}

// Pass adds blocks, one a second.
func (c *Chain) Pass(blocks int) {
	for range blocks {
		c.Wait(1)
		c.MinePending(c.now())
	}
}

// Wait moves the clock on.
func (c *Chain) Wait(seconds uint64) {
	clocks.Lock()
	defer clocks.Unlock()
	*c.clock = c.clock.Add(time.Duration(seconds) * time.Second)
}

// Submit queues a transaction for MinePending, which includes it even if it reverts.
func (c *Chain) Submit(tx Tx) {
	tx.Hash = c.newHash()
	c.pending = append(c.pending, tx)
}

// MinePending adds a block with the submitted transactions, and the mempool's if it pays enough.
func (c *Chain) MinePending(timestamp uint64) {
	if tx := c.Mempool; tx != nil && tx.GasTipCapIntCmp(big.NewInt(c.MinTip)) >= 0 {
		from, _ := types.Sender(types.LatestSigner(c.Rules), tx) // Node.Send has checked the signature.
		c.Mempool, c.Included = nil, append(c.Included, tx)
		signed := message(from, tx.To(), tx.Data())
		signed.Gas, signed.Value = tx.Gas()-min(c.ExtraGas, tx.Gas()-params.TxGas), tx.Value().Uint64()
		c.Submit(signed)
		// The nonce is used up even if ExtraGas has left too little gas to start the call.
		c.Submit(Tx{Effect: func(world *state.StateDB) { world.SetNonce(from, tx.Nonce()+1, 0) }})
	}
	c.publish(c.extend(c.Blocks, timestamp, c.pending))
	c.pending = nil
}

// Rewind orphans the blocks after number, and returns their transactions.
func (c *Chain) Rewind(number uint64) []Tx {
	kept := number + 1 - c.Blocks[0].Number
	orphans := transactions(c.Blocks[kept:])
	c.publish(slices.Clone(c.Blocks[:kept]))
	return orphans
}

// Reorg replaces the last blocks with as many others. If keep is set, their transactions all move into the first new
// block, in reverse order. Otherwise they are lost.
func (c *Chain) Reorg(depth int, keep bool) {
	blocks, orphans := slices.Clip(c.Blocks[:len(c.Blocks)-depth]), c.Blocks[len(c.Blocks)-depth:]
	var txs []Tx
	if keep {
		txs = transactions(orphans)
		slices.Reverse(txs)
	}
	for _, orphan := range orphans {
		blocks, txs = c.extend(blocks, orphan.Time, txs), nil
	}
	c.publish(blocks)
}

// Rebuild replaces the last blocks with as many, under the same timestamps, that hold these transactions.
func (c *Chain) Rebuild(contents ...[]Tx) {
	kept := len(c.Blocks) - len(contents)
	blocks := slices.Clip(c.Blocks[:kept])
	for i, orphan := range c.Blocks[kept:] {
		blocks = c.extend(blocks, orphan.Time, contents[i])
	}
	c.publish(blocks)
}

// Backdate makes the last block again with an earlier timestamp, as a ledger does that catches up after a stall.
func (c *Chain) Backdate(timestamp uint64) {
	c.publish(c.extend(slices.Clip(c.Blocks[:len(c.Blocks)-1]), timestamp, c.Tip().Txs))
}

// Withhold returns the transactions that send submits, and keeps them out of the next block.
func (c *Chain) Withhold(send func()) []Tx {
	before := len(c.pending)
	send()
	made := slices.Clone(c.pending[before:])
	c.pending = slices.Clip(c.pending[:before])
	return made
}

// Shorten replaces the last blocks with one empty block, stamped now.
func (c *Chain) Shorten(depth int) {
	c.publish(c.extend(slices.Clip(c.Blocks[:len(c.Blocks)-depth]), c.now(), nil))
}

func transactions(blocks []Block) (txs []Tx) {
	for _, block := range blocks {
		txs = append(txs, block.Txs...)
	}
	return txs
}
