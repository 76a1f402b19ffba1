package evmtest

import (
	"math/big"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge"
)

// TokenStorage says where a token keeps its balances and its supply.
type TokenStorage struct {
	Balances, Supply common.Hash
	// Held has the bits that are set beside the balance of anyone who has held the token.
	Held common.Hash
}

// These follow `forge inspect CONTRACT storageLayout`.
var (
	DollarStorage = TokenStorage{Balances: common.Hash{}, Supply: common.Hash{31: 2}}
	BackedStorage = TokenStorage{Balances: common.Hash{31: 11}, Supply: common.Hash{31: 12}, Held: common.Hash{2: 1}}

	escrowBooks, backedBooks = common.Hash{31: 2}, common.Hash{31: 10}
)

// Slot returns where a holder's balance is.
func (s TokenStorage) Slot(holder common.Address) common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(holder[:], common.HashLength), s.Balances[:])
}

// Word returns what that slot has for a holder who has only received the amount.
func (s TokenStorage) Word(amount uint64) common.Hash {
	return common.BigToHash(new(big.Int).Or(s.Held.Big(), new(big.Int).SetUint64(amount)))
}

// SetBalance writes a token balance into the newest block without an event, as genesis or a rogue token would.
// The custodians' books do not follow: see Book.
func (c *Chain) SetBalance(token, holder common.Address, amount uint64) {
	world, storage := c.Tip().State.Copy(), DollarStorage
	if token == c.backed {
		storage = BackedStorage
	}
	word := world.GetState(token, storage.Slot(holder)).Big()
	change := new(big.Int).Sub(new(big.Int).SetUint64(amount), new(big.Int).SetUint64(word.Uint64()))
	world.SetState(token, storage.Slot(holder), common.BigToHash(word.Or(word, storage.Held.Big())))
	add(world, token, storage.Slot(holder), change)
	add(world, token, storage.Supply, change)
	c.Tip().State = world
}

// Book makes a custodian's `booked` equal its `held` in the newest block, with no event and no cure, as genesis would.
func (c *Chain) Book(custodian common.Address) {
	world, slot := c.Tip().State.Copy(), escrowBooks
	if custodian == c.backed {
		slot = backedBooks
	}
	view := func(input []byte) *big.Int {
		output, err := c.Call(c.Tip().Header, world, ethereum.CallMsg{To: &custodian, Data: input})
		if err != nil {
			panic(err)
		}
		return new(big.Int).SetBytes(output)
	}
	add(world, custodian, slot, new(big.Int).Sub(view(bridge.Escrow.PackHeld()), view(bridge.Escrow.PackBooked())))
	c.Tip().State = world
}

func add(world *state.StateDB, contract common.Address, slot common.Hash, change *big.Int) {
	world.SetState(contract, slot, common.BigToHash(math.U256(new(big.Int).Add(world.GetState(contract, slot).Big(), change))))
}
