package genesis

import (
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/triedb"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/scenario"
)

const traffic = `
duration = "20s"
[users]
count = 50
idle_supply = 777
[[traffic]]
deposits = 5
burns = 5
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func spec(text string) Spec {
	parties := Parties{Admin: common.Address{1}, Issuer: common.Address{2}, Monitor: common.Address{3}, Wallets: []common.Address{{4}}}
	parties.Signers = []common.Address{{15}, {11}, {14}, {12}, {13}}
	return Spec{Schedule: must(scenario.Parse("test", []byte(text))).Schedule(), Parties: parties}
}

// onLedger writes a ledger's genesis, and gives check an EVM on it.
func onLedger(t *testing.T, s Spec, chain scenario.Chain, check func(e *evm, read func(to common.Address, input []byte) uint64)) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "state")
	if err := s.Write(t.Context(), chain, dir, Cache(t.TempDir())); err != nil {
		t.Fatal(err)
	}
	err := statedir.Clone(dir, dir+"-clone", func(db ethdb.Database) error {
		e := newEVM(End(chain).ChainID)
		e.config.State = must(state.New(must(statedir.Root(dir)), state.NewDatabase(triedb.NewDatabase(db, triedb.HashDefaults), nil)))
		check(e, func(to common.Address, input []byte) uint64 {
			output, _, err := runtime.Call(to, input, &e.config)
			return new(big.Int).SetBytes(must(output, err)).Uint64()
		})
		return e.err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func expect(t *testing.T, what string, got, want uint64) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %d, want %d", what, got, want)
	}
}

func TestAshgroveBacksBrindleExactlyAndUsersCanDeposit(t *testing.T) {
	s, dollar, vault, at := spec(traffic), bindings.NewDollarToken(), bindings.NewVault(), Deployment.Ashgrove
	opening, supply := s.Schedule.Opening(scenario.Ashgrove), s.Schedule.Opening(scenario.Brindle).Supply
	onLedger(t, s, scenario.Ashgrove, func(e *evm, read func(common.Address, []byte) uint64) {
		expect(t, "the backing", read(at.Bridge, vault.PackBacking()), supply)
		expect(t, "the dollar's supply", read(at.Token, dollar.PackTotalSupply()), opening.Supply+supply+WalletDollars*scenario.Unit)
		expect(t, "blocklisted", read(at.Token, dollar.PackIsBlacklisted(opening.Refused[0])), 1)
		for user, balance := range opening.Balances {
			expect(t, "a user's balance", read(at.Token, dollar.PackBalanceOf(user)), balance)
			expect(t, "a user has coin", uint64(e.config.State.GetBalance(user).Sign()), 1)
			e.call(at.Bridge, at.Token, dollar.PackTransferFrom(user, at.Bridge, new(big.Int).SetUint64(balance)))
		}
	})
}

func TestBrindleHasTheOpeningSupply(t *testing.T) {
	s, token, minter, at := spec(traffic), bindings.NewBackedToken(), bindings.NewMinter(), Deployment.Brindle
	opening := s.Schedule.Opening(scenario.Brindle)
	onLedger(t, s, scenario.Brindle, func(_ *evm, read func(common.Address, []byte) uint64) {
		expect(t, "the supply", read(at.Token, token.PackTotalSupply()), opening.Supply)
		expect(t, "the idle supply", read(at.Token, token.PackBalanceOf(scenario.IdleHolder)), 777*scenario.Unit)
		expect(t, "refused", read(at.Bridge, minter.PackRefused(opening.Refused[0])), 1)
		expect(t, "the Minter's token", read(at.Bridge, minter.PackToken()), at.Token.Big().Uint64())
	})
}

func TestImpossibleCapIsRefusedInTheContractsWords(t *testing.T) {
	err := spec(traffic+"[caps]\nburst = 10").Write(t.Context(), scenario.Brindle, filepath.Join(t.TempDir(), "state"), "")
	if err == nil || !strings.Contains(err.Error(), "Minter's constructor refused") || !strings.Contains(err.Error(), "Cap") {
		t.Fatal(err)
	}
}

func TestCacheReusesRebuildsAndEvicts(t *testing.T) {
	cache := Cache(t.TempDir())
	// visit marks the cached folder for a balance, and says whether it was marked already.
	visit := func(balance uint64) (dir string, reused bool) {
		err := cache.with(t.Context(), users{scenario.Brindle, map[common.Address]uint64{{1}: balance}}, func(cached string) error {
			dir, reused = cached, os.Mkdir(filepath.Join(cached, "mark"), 0o700) != nil
			return nil
		})
		return must(dir, err), reused
	}
	dir, _ := visit(1)
	if _, reused := visit(1); !reused {
		t.Error("the same users were built twice")
	}
	if err := os.Remove(filepath.Join(dir, "state.json")); err != nil {
		t.Fatal(err)
	}
	if _, reused := visit(1); reused {
		t.Error("a damaged state was reused")
	}
	for balance := range uint64(cachedStates) {
		if _, reused := visit(2 + balance); reused {
			t.Error("other users' state was reused")
		}
	}
	expect(t, "the number of cached states", uint64(len(must(os.ReadDir(filepath.Dir(dir))))), cachedStates)
}
