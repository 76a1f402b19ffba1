package genesis

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// layout is where a token keeps its balances, its supply and its allowances. Writing those directly takes seconds for
// millions of users, where calling mint and approve would take minutes; a test reads them back through the contracts.
type layout struct {
	evmtest.TokenStorage
	allowances common.Hash // needed on Ashgrove only
}

func layoutOf(s *scenario.Scenario, chain protocol.Side) layout {
	switch {
	case chain == protocol.Brindle:
		return layout{TokenStorage: evmtest.BackedStorage}
	case s.Dollar == scenario.USDC:
		return layout{evmtest.TokenStorage{Balances: word(9), Supply: word(11)}, word(10)}
	}
	return layout{evmtest.DollarStorage, word(1)}
}

func word(n uint64) (w common.Hash) {
	binary.BigEndian.PutUint64(w[common.HashLength-8:], n)
	return w
}

// entrySlot is where Solidity keeps one entry of the mapping at slot.
func entrySlot(slot common.Hash, key common.Address) common.Hash {
	return crypto.Keccak256Hash(common.LeftPadBytes(key[:], common.HashLength), slot[:])
}

// users is the large part of a ledger's opening state. It depends on no key that a network generates.
type users struct {
	chain    protocol.Side
	ledger   string
	at       common.Address // the token's
	token    layout
	balances map[common.Address]uint64
	// withCoin are the only users who hold any for gas. If it is nil, all do.
	withCoin []common.Address
	// approvals are the allowances for the Vaults of the further routes, which only their depositors have.
	approvals []approval
}

type approval struct{ owner, vault common.Address }

// usersOf gives coin to everyone, unless there is a gateway. Its customers hold none.
func usersOf(schedule *scenario.Schedule, chain protocol.Side, opening scenario.Opening) users {
	s := schedule.Scenario
	u := users{chain: chain, ledger: s.LedgerName(chain), at: Route(s.Route()).Deployment().End(chain).Token, token: layoutOf(s, chain), balances: opening.Balances}
	if s.HasGateway() {
		u.withCoin = opening.Senders
	}
	if chain == protocol.Ashgrove {
		for _, route := range schedule.Routes()[1:] {
			u.approvals = append(u.approvals, approvalsOf(route)...)
		}
	}
	return u
}

func approvalsOf(route *scenario.Schedule) (all []approval) {
	vault, owners := Route(route.Scenario.Route()).Deployment().Ashgrove.Bridge, []common.Address{route.Scenario.TreasuryUser().Address()}
	for _, deposit := range route.Transfers[protocol.Ashgrove] {
		owners = append(owners, deposit.From)
	}
	slices.SortFunc(owners, common.Address.Cmp)
	for _, owner := range slices.Compact(owners) {
		all = append(all, approval{owner, vault})
	}
	return all
}

// split takes out what depends on the traffic, so that scenarios with the same population share the rest in the cache.
// Laying a user over a state takes many times as long as building one, so it takes nothing out if many users send.
func (u users) split(population []common.Address) (shared, own users) {
	shared, own = u, u
	shared.balances, shared.approvals, own.balances = make(map[common.Address]uint64, len(population)), nil, map[common.Address]uint64{}
	if u.withCoin != nil {
		shared.withCoin = []common.Address{}
	}
	for _, user := range population {
		shared.balances[user] = scenario.FundAllBalance
	}
	for user, balance := range u.balances {
		if was, isShared := shared.balances[user]; !isShared || was != balance {
			own.balances[user] = balance
		}
	}
	if len(own.balances)+len(own.approvals) > len(population)/16 {
		return u, users{at: u.at}
	}
	return shared, own
}

// under adds the users to a layer, whose own accounts and slots come first.
func (u users) under(layer types.GenesisAlloc) types.GenesisAlloc {
	for address, account := range u.accounts() {
		if above, has := layer[address]; has {
			maps.Copy(account.Storage, above.Storage)
			above.Storage, above.Balance = account.Storage, cmp.Or(above.Balance, account.Balance)
			account = above
		}
		layer[address] = account
	}
	return layer
}

// accounts gives each user any coin, its tokens and, on Ashgrove, an unlimited allowance for Brindle's Vault.
func (u users) accounts() iter.Seq2[common.Address, types.Account] {
	return func(yield func(common.Address, types.Account) bool) {
		storage := make(map[common.Hash]common.Hash, 2*len(u.balances))
		for user, balance := range u.balances {
			storage[u.token.Slot(user)] = u.token.Word(balance)
			if u.chain == protocol.Ashgrove {
				storage[entrySlot(entrySlot(u.token.allowances, user), Deployment.Ashgrove.Bridge)] = common.MaxHash
			}
			if u.withCoin == nil && !yield(user, types.Account{Balance: coin}) {
				return
			}
		}
		for _, user := range u.withCoin {
			if !yield(user, types.Account{Balance: coin}) {
				return
			}
		}
		for _, a := range u.approvals {
			storage[entrySlot(entrySlot(u.token.allowances, a.owner), a.vault)] = common.MaxHash
		}
		yield(u.at, types.Account{Nonce: 1, Storage: storage})
	}
}

// fingerprint names the state that accounts gives. It takes in one sample user's accounts, so that a change to
// what users are given does not meet a stale cache.
func (u users) fingerprint() string {
	digest := sha256.New()
	_, _ = fmt.Fprint(digest, statedir.SystemContracts)
	sample := u
	sample.balances = map[common.Address]uint64{{}: 1}
	for address, account := range sample.accounts() {
		_, _ = fmt.Fprint(digest, address, account)
	}
	var all [sha256.Size]byte // in any order
	for user, balance := range u.balances {
		one := sha256.Sum256(binary.BigEndian.AppendUint64(user[:], balance))
		subtle.XORBytes(all[:], all[:], one[:])
	}
	digest.Write(all[:])
	return fmt.Sprintf("%s-%s", u.ledger, hex.EncodeToString(digest.Sum(nil)[:12]))
}
