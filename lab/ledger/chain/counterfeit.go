package chain

import (
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/rlp"

	"trestle.example/trestle/lab/ledger/entry"
)

var counterfeitsKey = []byte("trestle-counterfeits")

// AddCounterfeit has every later block with that number begin by carrying it out, so that no reorg undoes it for good.
// Adding one again changes nothing.
func (c *Chain) AddCounterfeit(counterfeit entry.Counterfeit) error {
	all := *c.counterfeits.Load()
	if slices.Contains(all, counterfeit) {
		return nil
	}
	all = append(slices.Clip(all), counterfeit)
	data, err := rlp.EncodeToBytes(all)
	if err != nil {
		return err
	}
	c.counterfeits.Store(&all)
	return c.DB().Put(counterfeitsKey, data)
}

func (c *Chain) loadCounterfeits() error {
	var all []entry.Counterfeit
	c.counterfeits.Store(&all)
	if found, err := c.DB().Has(counterfeitsKey); !found {
		return err
	}
	data, err := c.DB().Get(counterfeitsKey)
	if err != nil {
		return err
	}
	return rlp.DecodeBytes(data, &all)
}

func (c *Chain) counterfeitsIn(number uint64) []entry.Counterfeit {
	return slices.DeleteFunc(slices.Clone(*c.counterfeits.Load()), func(other entry.Counterfeit) bool { return other.Block != number })
}

func forge(world *state.StateDB, counterfeit entry.Counterfeit) {
	for _, slot := range counterfeit.Slots {
		word := world.GetState(counterfeit.Token, slot).Big()
		world.SetState(counterfeit.Token, slot, common.BigToHash(word.Add(word, new(big.Int).SetUint64(counterfeit.Amount))))
	}
}
