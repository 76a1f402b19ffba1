package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/peer"
	"trestle.example/trestle/lab/ledger/states"
)

// Defaults for the keys that a config may leave out.
const (
	// DefaultGasLimit keeps three times peak under the base fee's target, which is half the limit.
	DefaultGasLimit = 2_000_000_000
	// DefaultMaxTxGas fits the coordinator's largest batch. With package chain's limit on work, it bounds
	// the time and memory that one transaction can take.
	DefaultMaxTxGas    = 200_000_000
	DefaultMaxTxKiB    = 128 // as in go-ethereum's pool, so what passes here passes on real networks
	DefaultPoolSize    = 200_000
	DefaultCacheMiB    = 384
	DefaultRaftLogSize = 64
)

// Config is one node's config file. A node whose ID is among Validators is a validator; any other follows.
type Config struct {
	ID      string `toml:"id"`
	DataDir string `toml:"data_dir"`
	// GenesisDir is a folder written by package statedir. It is only read, whenever DataDir has no chain.
	GenesisDir   string `toml:"genesis_dir"`
	ControlToken string `toml:"control_token"`
	PoolSize     int    `toml:"pool_size,omitempty"` // transactions
	CacheMiB     int    `toml:"cache_mib,omitempty"`
	RaftLogSize  uint64 `toml:"raft_log_size,omitempty"` // entries kept after a snapshot

	Listen     Listen      `toml:"listen"`
	Chain      Chain       `toml:"chain"`
	Reorgs     Reorgs      `toml:"reorgs"`
	Provider   Provider    `toml:"provider,omitempty"`
	Validators []Validator `toml:"validator"`

	// Clock stands in for the machine's clock in tests.
	Clock func() time.Time `toml:"-"`
}

// Listen holds the host:port addresses to bind. A node never tells anyone its address.
type Listen struct {
	RPC     string `toml:"rpc"`            // public JSON-RPC, over HTTP and WebSocket
	Control string `toml:"control"`        // status, faults and the block feed, behind the token
	Peer    string `toml:"peer,omitempty"` // validators only: blocks out, transactions in
	Raft    string `toml:"raft,omitempty"` // validators only
}

// Chain holds the rules of a ledger, which are the same on all its nodes.
type Chain struct {
	ID        uint64           `toml:"id"`
	BlockTime service.Duration `toml:"block_time"` // whole seconds
	GasLimit  uint64           `toml:"gas_limit,omitempty"`
	MaxTxGas  uint64           `toml:"max_tx_gas,omitempty"`
	MaxTxKiB  uint64           `toml:"max_tx_kib,omitempty"`
	Fork      chain.Fork       `toml:"fork,omitempty"`
}

// Reorgs says how the leader reorganises the chain. Followers ignore it.
type Reorgs struct {
	Every     service.Duration `toml:"every"`      // mean gap between random reorgs; 0 means none
	Depth     [2]int           `toml:"depth"`      // least and most blocks that a random reorg replaces
	DropShare float64          `toml:"drop_share"` // of a random reorg
	Seed      uint64           `toml:"seed"`
	// Exempt lists the senders that are not users: no reorg drops their transactions.
	Exempt []common.Address `toml:"exempt"`
}

// Validator says where this node dials a validator. A validator's own addresses are not used.
type Validator struct {
	ID   string `toml:"id"`
	Peer string `toml:"peer,omitempty"`
	Raft string `toml:"raft,omitempty"` // followers leave it out
}

// IsValidator reports whether the node takes part in agreeing on blocks.
func (c *Config) IsValidator() bool {
	return slices.ContainsFunc(c.Validators, func(v Validator) bool { return v.ID == c.ID })
}

// Validate fills in the defaults and reports every mistake it finds.
func (c *Config) Validate() error {
	c.PoolSize = cmp.Or(c.PoolSize, DefaultPoolSize)
	c.CacheMiB = cmp.Or(c.CacheMiB, DefaultCacheMiB)
	c.RaftLogSize = cmp.Or(c.RaftLogSize, DefaultRaftLogSize)
	c.Chain.GasLimit = cmp.Or(c.Chain.GasLimit, DefaultGasLimit)
	c.Chain.MaxTxGas = cmp.Or(c.Chain.MaxTxGas, DefaultMaxTxGas)
	c.Chain.MaxTxKiB = cmp.Or(c.Chain.MaxTxKiB, DefaultMaxTxKiB)
	c.Chain.Fork = cmp.Or(c.Chain.Fork, chain.Prague)
	if c.Clock == nil {
		c.Clock = time.Now
	}

	var p problems
	p.require(c.ID != "", "id is missing")
	p.require(c.DataDir != "", "data_dir is missing")
	p.require(c.GenesisDir != "", "genesis_dir is missing")
	p.require(c.ControlToken != "", "control_token is missing")
	p.require(c.PoolSize > 0, "pool_size must be positive")
	p.require(c.CacheMiB > 0, "cache_mib must be positive")
	p.address("listen.rpc", c.Listen.RPC)
	p.address("listen.control", c.Listen.Control)
	c.Chain.check(&p)
	c.Reorgs.check(&p)
	c.checkValidators(&p)
	return errors.Join(p...)
}

func (c *Chain) check(p *problems) {
	blockTime := c.BlockTime.Duration
	p.require(c.ID != 0, "chain.id is missing")
	p.require(blockTime >= time.Second && blockTime%time.Second == 0,
		"chain.block_time is %s: it must be whole seconds, at least 1s, because block timestamps are", blockTime)
	p.require(c.GasLimit >= params.TxGas && c.GasLimit <= params.MaxGasLimit, "chain.gas_limit %d is out of range", c.GasLimit)
	p.require(c.MaxTxKiB <= peer.MaxBatchSize>>10, "chain.max_tx_kib is %d: it must be at most %d", c.MaxTxKiB, peer.MaxBatchSize>>10)
	p.require(slices.Contains(chain.Forks, c.Fork), "chain.fork is %q: use one of %q", c.Fork, chain.Forks)
}

func (r *Reorgs) check(p *problems) {
	p.require(r.Every.Duration >= 0, "reorgs.every must not be negative")
	p.require(r.Every.Duration == 0 || (1 <= r.Depth[0] && r.Depth[0] <= r.Depth[1] && r.Depth[1] <= states.AlwaysKept),
		"reorgs.depth is %v: it must be [least, most], with 1 <= least <= most <= %d", r.Depth, states.AlwaysKept)
	p.require(r.DropShare >= 0 && r.DropShare <= 1, "reorgs.drop_share must be from 0 to 1")
}

func (c *Config) checkValidators(p *problems) {
	p.require(len(c.Validators)%2 == 1, "%d validators are listed: list an odd number, usually 3", len(c.Validators))
	if c.IsValidator() {
		p.address("listen.peer", c.Listen.Peer)
		p.address("listen.raft", c.Listen.Raft)
	}
	seen := map[string]bool{}
	for _, v := range c.Validators {
		p.require(v.ID != "" && !seen[v.ID], "validator id %q is empty or listed twice", v.ID)
		seen[v.ID] = true
		if v.ID == c.ID {
			continue
		}
		p.address("peer of validator "+v.ID, v.Peer)
		if c.IsValidator() {
			p.address("raft of validator "+v.ID, v.Raft)
		}
	}
}

type problems []error

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) address(key, address string) {
	_, _, err := net.SplitHostPort(address)
	p.require(err == nil, "%s is %q: it must be host:port", key, address)
}
