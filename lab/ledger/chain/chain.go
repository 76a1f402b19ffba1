// Package chain embeds go-ethereum: it keeps blocks and state, builds and imports blocks, and answers
// JSON-RPC reads. It decides nothing: its caller says which blocks count.
package chain

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/big"
	"os"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/eth/filters"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/rpc"

	"trestle.example/trestle/lab/ledger/entry"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/ledger/states"
)

const databaseHandles = 1024

// Config says where a chain lives, and what its block 0 is.
type Config struct {
	DataDir    string
	GenesisDir string
	ChainID    uint64
	GasLimit   uint64
	MaxTxGas   uint64
	MaxTxBytes uint64
	MaxCallGas uint64 // of eth_call and eth_estimateGas
	Fork       Fork
	CacheMiB   int
}

// Chain is an open chain. Reads may be concurrent; one goroutine at a time may move the head.
type Chain struct {
	stack     *node.Node
	eth       *eth.Ethereum
	blocks    *core.BlockChain
	signer    types.Signer
	states    *states.Store
	rpc       *rpc.Server
	caches    blockCaches
	cfg       Config
	logs      *logSearch
	executing sync.Mutex   // held while states are built, restored or pruned
	reorg     sync.RWMutex // held for writing while the head moves to another branch
	stop      context.CancelFunc
	tasks     sync.WaitGroup

	counterfeits atomic.Pointer[[]entry.Counterfeit]
}

// Open locks the data folder, clones the genesis folder if there is no chain yet, and starts go-ethereum.
func Open(cfg Config) (*Chain, error) {
	root, err := statedir.Root(cfg.GenesisDir)
	if err != nil {
		return nil, err
	}
	stack, err := node.New(&node.Config{
		Name:    "chain",
		DataDir: cfg.DataDir,
		P2P:     p2p.Config{NoDiscovery: true, NoDial: true},
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", cfg.DataDir, err)
	}
	backend, err := start(stack, cfg, root)
	if err != nil {
		return nil, errors.Join(err, stack.Close())
	}
	blocks := backend.BlockChain()
	ctx, stop := context.WithCancel(context.Background())
	c := &Chain{
		stack: stack, eth: backend, blocks: blocks, signer: types.LatestSigner(blocks.Config()), caches: findCaches(blocks),
		cfg: cfg, rpc: rpc.NewServer(), logs: newLogSearch(backend), stop: stop,
	}
	c.states, err = states.Open(blocks.TrieDB(), blocks.CodeDB())
	if err := errors.Join(err, stopStateHistory(blocks.TrieDB()), c.loadCounterfeits(), c.Serve(c.rpc)); err != nil {
		return nil, errors.Join(corrupt(cfg.DataDir, err), c.Close())
	}
	c.tasks.Go(func() { c.guardOrphans(ctx) })
	return c, nil
}

func start(stack *node.Node, cfg Config, root common.Hash) (*eth.Ethereum, error) {
	path, prepare := stack.ResolvePath("chaindata"), resume
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		prepare = create
	}
	if err := prepare(path, cfg, cfg.genesis(root)); err != nil {
		return nil, err
	}
	backend, err := eth.New(stack, cfg.geth())
	if err != nil {
		return nil, corrupt(cfg.DataDir, err)
	}
	// A reorg puts orphaned transactions into go-ethereum's pool whatever they pay, dropped ones too.
	// They must stay out of the "pending" state, on which wallets estimate gas.
	if err := backend.Miner().SetGasTip(big.NewInt(math.MaxInt64)); err != nil {
		return nil, err
	}
	return backend, stack.Start()
}

// geth departs from go-ethereum's defaults for the reasons in journal/ledger-storage.md and ledger-states.md.
func (cfg Config) geth() *ethconfig.Config {
	c := ethconfig.Defaults
	c.SyncMode = ethconfig.FullSync
	c.StateScheme = rawdb.PathScheme
	c.DatabaseCache, c.TrieCleanCache = cfg.CacheMiB/2, cfg.CacheMiB/3
	c.TrieDirtyCache, c.SnapshotCache = cfg.CacheMiB/12, cfg.CacheMiB/12
	c.DatabaseHandles = databaseHandles
	c.TransactionHistory = 0
	c.LogNoHistory = true
	c.RPCGasCap, c.RPCTxFeeCap = min(cfg.MaxCallGas, cfg.GasLimit), 0
	c.Miner.GasCeil = cfg.GasLimit
	c.GPO.Blocks = 3
	// go-ethereum's pools cannot be left out, so they are priced to refuse everything. Package pool says why.
	c.TxPool.PriceLimit, c.TxPool.NoLocals, c.TxPool.Journal = math.MaxInt64, true, ""
	c.BlobPool.Datadir = ""
	return &c
}

// Close stops go-ethereum and unlocks the folder.
func (c *Chain) Close() error {
	c.stop()
	c.tasks.Wait()
	c.rpc.Stop()
	// Closed first, the path database saves no journal, and every start is like one after a crash.
	return errors.Join(c.blocks.TrieDB().Close(), c.stack.Close())
}

// DB is the chain's database. Writes to it survive a crash in the order that they were made.
func (c *Chain) DB() ethdb.KeyValueStore { return c.eth.ChainDb() }

// Genesis returns the hash of block 0.
func (c *Chain) Genesis() common.Hash { return c.blocks.Genesis().Hash() }

// Head returns the latest header.
func (c *Chain) Head() *types.Header { return c.blocks.CurrentBlock() }

// Signer recovers the senders of this chain's transactions.
func (c *Chain) Signer() types.Signer { return c.signer }

// Receipts returns the stored form of any block's receipts, or nil if the block is unknown.
func (c *Chain) Receipts(block common.Hash) []byte { return c.blocks.GetReceiptsRLP(block) }

// Serve registers go-ethereum's public JSON-RPC methods, and no others.
func (c *Chain) Serve(server *rpc.Server) error {
	for _, api := range c.eth.APIs() {
		if api.Namespace == "eth" || api.Namespace == "net" {
			replaceBackend(api.Service, stateBackend{c.eth.APIBackend, c})
			if err := server.RegisterName(api.Namespace, api.Service); err != nil {
				return err
			}
			if geth, ok := api.Service.(headReader); ok {
				if err := server.RegisterName("eth", headMethods{geth, &c.reorg}); err != nil {
					return err
				}
			}
		}
	}
	return errors.Join(server.RegisterName("eth", c.logs.geth), server.RegisterName("eth", c.logs))
}

// Logs answers eth_getLogs.
func (c *Chain) Logs(ctx context.Context, query filters.FilterCriteria) ([]*types.Log, error) {
	return c.logs.GetLogs(ctx, query)
}

// Header returns the header that a block parameter of JSON-RPC names, or an error.
func (c *Chain) Header(ctx context.Context, block rpc.BlockNumberOrHash) (*types.Header, error) {
	header, err := c.eth.APIBackend.HeaderByNumberOrHash(ctx, block)
	if err == nil && header == nil {
		err = errors.New("header not found")
	}
	return header, err
}

// Attach returns a client of go-ethereum's own methods, for the methods that wrap them.
func (c *Chain) Attach() *rpc.Client { return rpc.DialInProc(c.rpc) }
