package genesis

import (
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/ethdb"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/testrig/thirdparty"
	"trestle.example/trestle/lab/adversary/flood"
	"trestle.example/trestle/lab/ledger/statedir"
	"trestle.example/trestle/lab/ledger/states"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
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

func spec(text string) Spec {
	parties := Parties{Admin: common.Address{1}, Guardian: common.Address{9}, Issuer: common.Address{2}, Monitor: common.Address{3}, Wallets: []common.Address{{4}}}
	parties.Signers = []common.Address{{15}, {11}, {14}, {12}, {13}}
	parties.Coordinators = []common.Address{{21}, {22}}
	return Spec{Schedule: must.Get(scenario.Parse("test", []byte(text))).Schedule(), Parties: []Parties{parties}, Root: "../.."}
}

// onLedger writes a ledger's genesis, and gives check a chain on it.
func onLedger(t *testing.T, s Spec, chain protocol.Side, check func(ledger *evmtest.Chain, read func(to common.Address, input []byte) uint64)) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "state")
	must.NoError(t, s.Write(t.Context(), chain, dir, Cache(t.TempDir())))
	err := statedir.Clone(dir, dir+"-clone", func(db ethdb.Database) error {
		ledger := evmtest.NewChain(Deployment.End(chain).ChainID, new(time.Unix(0, 0)))
		ledger.Tip().State = must.Get(state.New(must.Get(statedir.Root(dir)), state.NewDatabase(states.Tries(db), nil)))
		check(ledger, func(to common.Address, input []byte) uint64 {
			return new(big.Int).SetBytes(view(ledger, to, input)).Uint64()
		})
		return nil
	})
	must.NoError(t, err)
}

func expect(t *testing.T, what string, got, want uint64) {
	t.Helper()
	if got != want {
		t.Errorf("%s is %d, want %d", what, got, want)
	}
}

func TestAshgroveBacksBrindleExactlyAndUsersCanDeposit(t *testing.T) {
	t.Run("stand-in", func(t *testing.T) { checkAshgrove(t, spec(traffic), "USD") })
	t.Run("USDC", func(t *testing.T) {
		if _, err := thirdparty.Load("../.."); err != nil && os.Getenv("TRESTLE_REQUIRE_TOOLS") == "" {
			t.Skip(err)
		}
		checkAshgrove(t, spec("dollar = 'usdc'"+traffic), "USDC")
	})
}

func view(ledger *evmtest.Chain, to common.Address, input []byte) []byte {
	return must.Get(ledger.Call(ledger.Tip().Header, ledger.Tip().State, ethereum.CallMsg{To: &to, Data: input}))
}

func checkAshgrove(t *testing.T, s Spec, symbol string) {
	dollar, at := bindings.NewDollarToken(), Deployment.Ashgrove
	opening, supply := s.Schedule.Opening(protocol.Ashgrove), s.Schedule.Opening(protocol.Brindle).Supply
	onLedger(t, s, protocol.Ashgrove, func(ledger *evmtest.Chain, read func(common.Address, []byte) uint64) {
		if got := must.Get(dollar.UnpackSymbol(view(ledger, at.Token, dollar.PackSymbol()))); got != symbol {
			t.Errorf("the dollar is %s", got)
		}
		expect(t, "the backing", read(at.Custodian, bridge.Escrow.PackHeld()), supply)
		expect(t, "what is booked", read(at.Custodian, bridge.Escrow.PackBooked()), supply)
		expect(t, "the dollar's supply", read(at.Token, dollar.PackTotalSupply()), opening.Supply+supply+WalletDollars*scenario.Unit)
		expect(t, "blocklisted", read(at.Token, dollar.PackIsBlacklisted(opening.Refused[0])), 1)
		for user, balance := range opening.Balances {
			expect(t, "a user's balance", read(at.Token, dollar.PackBalanceOf(user)), balance)
			expect(t, "a user has coin", uint64(ledger.Tip().State.GetBalance(user).Sign()), 1)
			must.Do(ledger.Mine(evmtest.Tx{From: at.Bridge, To: at.Token, Data: dollar.PackTransferFrom(user, at.Bridge, new(big.Int).SetUint64(balance))}))
		}
	})
}

func TestBrindleHasTheOpeningSupply(t *testing.T) {
	s, token, at := spec(traffic), bindings.NewBackedToken(), Deployment.Brindle
	opening := s.Schedule.Opening(protocol.Brindle)
	onLedger(t, s, protocol.Brindle, func(_ *evmtest.Chain, read func(common.Address, []byte) uint64) {
		expect(t, "the supply", read(at.Token, token.PackTotalSupply()), opening.Supply)
		expect(t, "the idle supply", read(at.Token, token.PackBalanceOf(scenario.IdleHolder)), 777*scenario.Unit)
		expect(t, "what is booked", read(at.Custodian, token.PackBooked()), opening.Supply)
		expect(t, "refused", read(at.Custodian, token.PackRefused(opening.Refused[0])), 1)
		expect(t, "the Minter's token", read(at.Bridge, bridge.Minter.PackLocalToken()), at.Token.Big().Uint64())
	})
}

func TestExecutorsHoldTheRolesAndTheCoordinatorsAreListed(t *testing.T) {
	s, at := spec(traffic), func(part bridge.Part) common.Address { return Address(protocol.Brindle, part) }
	onLedger(t, s, protocol.Brindle, func(ledger *evmtest.Chain, _ func(common.Address, []byte) uint64) {
		roles := must.Get(bridge.Governance.UnpackStatus(view(ledger, at(bridge.GovernancePart), bridge.Governance.PackStatus())))
		for executor, owner := range map[common.Address]common.Address{roles.Admin: s.Parties[0].Admin, roles.Guardian: s.Parties[0].Guardian} {
			if got := common.BytesToAddress(view(ledger, executor, bridge.Executor.PackOwner())); got != owner {
				t.Errorf("the role of %s is held for %s", owner, got)
			}
		}
		listed := must.Get(bridge.Slot.UnpackCoordinators(view(ledger, at(bridge.SlotPart), bridge.Slot.PackCoordinators())))
		if !slices.Equal(listed, s.Parties[0].Coordinators) {
			t.Errorf("the Slot lists %s", listed)
		}
	})
}

func TestAFloodMakesItsTransfersWithinItsGas(t *testing.T) {
	const count = 5_000
	s := spec(traffic + "[[fault]]\ndo = 'flood'\ntarget = ['ashgrove', 'brindle']\ncount = 5_000\nblocks = 4")
	for _, chain := range protocol.Sides {
		onLedger(t, s, chain, func(ledger *evmtest.Chain, _ func(common.Address, []byte) uint64) {
			ledger.Rules.OsakaTime = nil                    // The lab's ledgers follow Prague, which has no limit on a transaction's gas.
			for i, batch := range []int{1, 2, 60, 500, 0} { // The flooder has no tokens left for the last.
				calls := flood.Of(scenario.Fault{Count: count, Batch: batch})
				input := calls.Input(Deployment.Leg(chain.Outbound()))
				receipt := must.Get(ledger.Apply(ledger.Tip().Header, ledger.Tip().State, evmtest.Tx{From: s.Parties[0].Admin, To: scenario.Flooder, Data: input, Gas: calls.Gas()}))
				if (receipt.Err != nil) != (i == 4) {
					t.Errorf("flood %d on %s: %v", i+1, chain, receipt.Err)
				}
				lane := must.Get(bridge.Endpoint.UnpackOutbox(view(ledger, Deployment.End(chain).Bridge, bridge.Endpoint.PackOutbox(0))))
				expect(t, "the number queued", lane.Count, uint64(min(i+1, 4)*count))
			}
		})
	}
}

func TestABurstCapRefillsInFortySecondsUnlessTheFileSaysOtherwise(t *testing.T) {
	usual := protocol.DefaultCaps[protocol.Brindle]
	for keys, want := range map[string]protocol.CapLimits{
		"":                               usual,
		"burst = 9":                      {Daily: usual.Daily, Burst: 9 * protocol.Unit, Refill: 40 * time.Second},
		"burst_refill = '7s'":            {Daily: usual.Daily, Burst: usual.Burst, Refill: 7 * time.Second},
		"burst = 9\nburst_refill = '7s'": {Daily: usual.Daily, Burst: 9 * protocol.Unit, Refill: 7 * time.Second},
	} {
		if got := Caps(must.Get(scenario.Parse("test", []byte(traffic+"[caps]\n"+keys))), protocol.Brindle); got != want {
			t.Errorf("%q gives %+v, want %+v", keys, got, want)
		}
	}
}

func TestImpossibleCapIsRefusedInTheContractsWords(t *testing.T) {
	err := spec(traffic+"[caps]\nburst = 10").Write(t.Context(), protocol.Brindle, filepath.Join(t.TempDir(), "state"), "")
	if err == nil || !strings.Contains(err.Error(), "constructor refused") || !strings.Contains(err.Error(), "Cap") {
		t.Fatal(err)
	}
}

func TestCacheReusesRebuildsAndEvicts(t *testing.T) {
	cache := Cache(t.TempDir())
	// visit marks the cached folder for a balance, and says whether it was marked already.
	visit := func(balance uint64) (dir string, reused bool) {
		err := cache.with(t.Context(), users{chain: protocol.Brindle, balances: map[common.Address]uint64{{1}: balance}}, func(cached string) error {
			dir, reused = cached, os.Mkdir(filepath.Join(cached, "mark"), 0o700) != nil
			return nil
		})
		return must.Get(dir, err), reused
	}
	dir, _ := visit(1)
	if _, reused := visit(1); !reused {
		t.Error("the same users were built twice")
	}
	must.NoError(t, os.Remove(filepath.Join(dir, "state.json")))
	if _, reused := visit(1); reused {
		t.Error("a damaged state was reused")
	}
	for balance := range uint64(cachedStates) {
		if _, reused := visit(2 + balance); reused {
			t.Error("other users' state was reused")
		}
	}
	expect(t, "the number of cached states", uint64(len(must.Get(os.ReadDir(filepath.Dir(dir))))), cachedStates)
}

func TestOtherTrafficSharesThePopulationAndGetsTheSameStateAsIfItDidNot(t *testing.T) {
	const batched = "duration = '5s'\n[users]\ncount = 400\nfund_all = true\napps = 2\n[[traffic]]\nbatch_deposits = true\nbatch_burns = true\n"
	for _, chain := range protocol.Sides {
		names := map[string]bool{}
		for _, rates := range []string{"deposits = 5\nburns = 5", "deposits = 9\nburns = 2\n[[traffic]]\nat = '3s'\ndeposits = 3\nburns = 3"} {
			s, dir := spec(batched+rates), t.TempDir()
			opening := s.Schedule.Opening(chain)
			whole := usersOf(s.Schedule, chain, opening)
			shared, _ := whole.split(opening.Population)
			names[shared.fingerprint()] = true
			must.NoError(t, s.Write(t.Context(), chain, dir+"/split", ""))
			must.Get(statedir.Write(dir+"/users", whole.accounts()))
			if must.Get(statedir.Extend(dir+"/users", dir+"/whole", must.Get(s.contracts(chain, opening)))) != must.Get(statedir.Root(dir+"/split")) {
				t.Errorf("%s has another state", chain)
			}
		}
		expect(t, "the number of populations", uint64(len(names)), 1)
	}
}
