package states

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
)

// side picks one of the two values that a change has for everything that it touches.
type side int

const (
	before side = iota
	after
)

// change is what one block did to the state. It is never modified.
type change struct {
	Number   uint64
	Roots    [2]common.Hash
	Accounts []accountChange // sorted by address
	size     int             // encoded, in bytes
}

type accountChange struct {
	Address common.Address
	Values  [2][]byte    // in go-ethereum's slim encoding; empty if there is no such account
	Slots   []slotChange // sorted by key
}

type slotChange struct {
	Key    common.Hash
	Values [2]common.Hash
}

// changeOf relies on Cancun's rules, under which an update has plain keys and never wipes an account's storage.
func changeOf(update *state.StateUpdate) *change {
	c := &change{Number: update.BlockNumber, Roots: [2]common.Hash{update.OriginRoot, update.Root}}
	for address, origin := range update.AccountsOrigin {
		hash, slots := crypto.Keccak256Hash(address[:]), update.StoragesOrigin[address]
		account := accountChange{address, [2][]byte{slim(origin), slim(update.Accounts[hash])}, make([]slotChange, 0, len(slots))}
		for key, value := range slots {
			account.Slots = append(account.Slots, slotChange{key, [2]common.Hash{value, update.Storages[hash][crypto.Keccak256Hash(key[:])]}})
		}
		slices.SortFunc(account.Slots, func(a, b slotChange) int { return a.Key.Cmp(b.Key) })
		c.Accounts = append(c.Accounts, account)
	}
	slices.SortFunc(c.Accounts, func(a, b accountChange) int { return a.Address.Cmp(b.Address) })
	return c
}

func slim(account *types.StateAccount) []byte {
	if account == nil {
		return nil
	}
	return types.SlimAccountRLP(*account)
}

func (c *change) compare(other *change) int { return cmp.Compare(c.Number, other.Number) }

// account returns nil if the block left the account alone.
func (c *change) account(address common.Address) *accountChange {
	i, found := slices.BinarySearchFunc(c.Accounts, address, func(a accountChange, b common.Address) int { return a.Address.Cmp(b) })
	if !found {
		return nil
	}
	return &c.Accounts[i]
}

func (a *accountChange) value(s side) (*types.StateAccount, error) {
	if len(a.Values[s]) == 0 {
		return nil, nil
	}
	return types.FullAccount(a.Values[s])
}

// step undoes a block or does it again, as its side says.
type step struct {
	*change
	side side
}

// route leads from one state to another. Its last step comes first, so the first value found in it is the one that counts.
type route []step

// reader reads the state at the end of a route, given the state at its start.
type reader struct {
	route route
	start state.StateReader
}

func (r *reader) Account(address common.Address) (*types.StateAccount, error) {
	for _, step := range r.route {
		if account := step.account(address); account != nil {
			return account.value(step.side)
		}
	}
	return r.start.Account(address)
}

func (r *reader) Storage(address common.Address, key common.Hash) (common.Hash, error) {
	for _, step := range r.route {
		if account := step.account(address); account != nil {
			if i, found := slices.BinarySearchFunc(account.Slots, key, func(a slotChange, b common.Hash) int { return a.Key.Cmp(b) }); found {
				return account.Slots[i].Values[step.side], nil
			}
		}
	}
	return r.start.Storage(address, key)
}

// apply turns the state at the route's start into the one at its end.
func (r route) apply(world *state.StateDB) error {
	accounts := map[common.Address]*types.StateAccount{}
	for _, step := range slices.Backward(r) {
		for _, account := range step.Accounts {
			value, err := account.value(step.side)
			if err != nil {
				return err
			}
			accounts[account.Address] = value
			for _, slot := range account.Slots {
				world.SetState(account.Address, slot.Key, slot.Values[step.side])
			}
		}
	}
	for address, account := range accounts {
		if account == nil {
			world.SelfDestruct(address)
			continue
		}
		world.SetNonce(address, account.Nonce, tracing.NonceChangeUnspecified)
		world.SetBalance(address, account.Balance, tracing.BalanceChangeUnspecified)
		if code := common.BytesToHash(account.CodeHash); code != world.GetCodeHash(address) {
			world.SetCode(address, world.Reader().Code(address, code), tracing.CodeChangeUnspecified)
		}
	}
	if err := world.Error(); err != nil {
		return fmt.Errorf("read the state to be changed: %w", err)
	}
	return nil
}
