package chain

import (
	"errors"
	"fmt"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// Fork names the rules that a chain has.
type Fork string

// The forks. An empty Fork is Prague.
const (
	Prague    Fork = "prague"
	Osaka     Fork = "osaka"
	Amsterdam Fork = "amsterdam"
	// AmsterdamLater has Osaka's rules until the time that ScheduleFork is given.
	AmsterdamLater Fork = "amsterdam-later"
)

// Forks lists them.
var Forks = []Fork{Prague, Osaka, Amsterdam, AmsterdamLater}

// unscheduled is the time of a fork that has been given none yet.
const unscheduled = math.MaxInt64

func (cfg Config) rules() *params.ChainConfig {
	zero, always := new(big.Int), new(uint64)
	rules := &params.ChainConfig{
		ChainID:        new(big.Int).SetUint64(cfg.ChainID),
		HomesteadBlock: zero, EIP150Block: zero, EIP155Block: zero, EIP158Block: zero,
		ByzantiumBlock: zero, ConstantinopleBlock: zero, PetersburgBlock: zero, IstanbulBlock: zero,
		MuirGlacierBlock: zero, BerlinBlock: zero, LondonBlock: zero, TerminalTotalDifficulty: zero,
		ShanghaiTime: always, CancunTime: always, PragueTime: always,
		BlobScheduleConfig: params.AllDevChainProtocolChanges.BlobScheduleConfig,
	}
	switch cfg.Fork {
	case Osaka:
		rules.OsakaTime = always
	case Amsterdam:
		rules.OsakaTime, rules.AmsterdamTime = always, always
	case AmsterdamLater:
		rules.OsakaTime, rules.AmsterdamTime = always, new(uint64(unscheduled))
	}
	return rules
}

// genesis commits to all the rules, so that nodes which agree on block 0 agree on them too.
func (cfg Config) genesis(root common.Hash) *types.Block {
	rules := cfg.rules()
	label := fmt.Appendf(nil, "osaka=%t", rules.OsakaTime != nil)
	if rules.AmsterdamTime != nil {
		label = []byte(cfg.Fork)
	}
	block := (&core.Genesis{Config: rules, GasLimit: cfg.GasLimit, Nonce: cfg.ChainID, ExtraData: label}).ToBlock()
	header := block.Header()
	header.Root = root
	return block.WithSeal(header)
}

func (c *Chain) isAmsterdam(header *types.Header) bool {
	return c.blocks.Config().IsAmsterdam(header.Number, header.Time)
}

// ForkTime returns the first timestamp that has Amsterdam's rules, if there is one yet.
func (c *Chain) ForkTime() (timestamp uint64, isSet bool) {
	if at := c.blocks.Config().AmsterdamTime; at != nil && *at != unscheduled {
		return *at, true
	}
	return 0, false
}

// ScheduleFork has Amsterdam begin at a timestamp, which must be later than that of any block so far.
func (c *Chain) ScheduleFork(timestamp uint64) error {
	if c.cfg.Fork != AmsterdamLater {
		return errors.New("this ledger's rules have no fork to schedule")
	}
	rules := c.blocks.Config()
	storeWord(rules.AmsterdamTime, timestamp)
	rawdb.WriteChainConfig(c.DB(), c.Genesis(), rules)
	return nil
}

// storeWord changes a value that all of go-ethereum reads with no lock, and offers no way to change. The store is of one
// word, and the old and the new time give every existing block the same rules, so a reader may see either.
//
//go:norace
//go:noinline
func storeWord(word *uint64, value uint64) { *word = value }
