package scenario

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
)

const routed = `seed = 5
duration = "20s"

[ashgrove]
fork = "amsterdam"
fork_at = "5s"

[brindle]
block_time = "3s"

[[destination]]
name = "cedar"
one_update = false
users = 10

[[destination]]
name = "dunlin"
block_time = "2s"
confirmations = [2, 2, 2]

[users]
count = 40
hot = 2
hot_share = 0.5
fund_all = true
apps = 1

[fillers]
count = 2
fee_bps = 0

[gateway]
replicas = 3
accounts = 4
database = "patroni"

[[traffic]]
deposits = 20
burns = 20
amounts = [{ share = 1, min = 7, max = 7 }]

[[traffic]]
route = "cedar"
deposits = 20
burns = 20

[[traffic]]
at = "10s"
deposits = 20
batch_deposits = true

[[traffic]]
route = "cedar"
at = "5s"
deposits = 20
batch_deposits = true

[[fault]]
do = "kill"
target = ["signer-2/cedar", "dunlin/leader", "filler-2", "gateway-3", "gateway-db-3", "gateway-db/standby"]

[[fault]]
do = "counterfeit"
target = "cedar"
amount = 5

[expect]
accept_max = "35s"
filler_loss = 0

[expect.route.cedar]
paused = true

[expect.route.dunlin]
`

func TestEachRouteHasItsOwnLedgerPhasesAndExpectations(t *testing.T) {
	s := mustParse(t, routed)
	cedar, dunlin := s.On(1), s.On(2)
	expect := func(route *Scenario) Expect { e, _ := route.Expectations(); return e }
	_, isOwn := dunlin.Expectations()
	for name, holds := range map[string]bool{
		"defaults are not the file's Brindle": cedar.Ledger(protocol.Brindle).BlockTime.Duration == time.Second,
		"keys replace the defaults":           slices.Equal(dunlin.Ledger(protocol.Brindle).Confirmations, []uint64{2, 2, 2}),
		"one_update":                          s.Brindle.TakesOneUpdate() && !cedar.Ledger(protocol.Brindle).TakesOneUpdate(),
		"amounts carry over within a route":   s.Traffic[2].Amounts[0].Max == 7 && reflect.DeepEqual(s.Traffic[3].Amounts, DefaultAmounts()),
		"a phase ends with its route's next":  s.PhaseAt(7*time.Second).Burns == 20 && cedar.PhaseAt(7*time.Second).Burns == 0,
		"a table replaces all of [expect]":    expect(s).AcceptMax != nil && expect(cedar).AcceptMax == nil && *expect(cedar).Paused,
		"so does an empty one":                isOwn && expect(dunlin).AcceptMax == nil,
		"a fee of zero is not the default":    s.Fillers.Fee(Unit) == 0 && Fillers{}.Fee(Unit) == 500,
		"an operator has every node":          len(s.Processes("operator-1")) == 5,
		"the database is three machines":      slices.Equal(s.Processes("gateway-db"), []Target{"gateway-db-1", "gateway-db-2", "gateway-db-3"}),
	} {
		if !holds {
			t.Errorf("%s: got %+v", name, s)
		}
	}
}

func TestMistakesInRoutesAreNamed(t *testing.T) {
	const head = "duration = '1m'\n"
	const cedar = head + "[[destination]]\nname = 'cedar'\n"
	const kill = "[[fault]]\ndo = 'kill'\ntarget = "
	for text, want := range map[string]string{
		head + "[[destination]]":                                          `:2: destination[0].name: must be a letter`,
		head + "[[destination]]\nname = 'mint'":                           `:3: destination[0].name: "mint" is a key of the report`,
		head + "[[destination]]\nname = 'monitor'":                        `:3: destination[0].name: "monitor" would read as a service`,
		cedar + "[[destination]]\nname = 'cedar'":                         `:5: destination[1].name: another ledger`,
		head + strings.Repeat("[[destination]]\n", 17):                    `:18: destination[16].name: is one too many`,
		cedar + "block_time = '0s'":                                       `:4: destination[0].block_time: must be above zero`,
		cedar + "colour = 1":                                              `:4: unknown key "destination.colour"`,
		cedar + "users = 10_001":                                          `:4: destination[0].users: must be`,
		cedar + "fork = 'prague'":                                         `:4: destination[0].fork: must be`,
		cedar + "fork_at = '1s'":                                          `:4: destination[0].fork_at: needs fork`,
		cedar + "fork = 'amsterdam'\nmax_tx_gas = 20_000_000":             `:5: destination[0].max_tx_gas: must be 16777216`,
		head + "[ashgrove]\none_update = true":                            `:3: ashgrove.one_update: belongs to a destination`,
		cedar + "[[traffic]]\nroute = 'ceder'":                            `:5: traffic[0].route: "ceder" is not a route: use one of brindle, cedar`,
		cedar + "[[traffic]]\nonward = 1":                                 `:4: traffic[0].onward_to: is missing`,
		cedar + "[[traffic]]\nonward = 1\nonward_to = 'brindle'":          `:6: traffic[0].onward_to: must be another route`,
		head + "[[traffic]]\nfast_share = 2":                              `:3: traffic[0].fast_share: a share`,
		head + "[expect.route.cedar]":                                     `:2: expect.route.cedar: "cedar" is not a route`,
		head + "[fillers]\nconfirmations = 0":                             `:3: fillers.confirmations: must be at least 1`,
		head + "[gateway]\ndatabase = 'sqlite'\nreplicas = 2":             `:4: gateway.replicas: must be 1 on SQLite`,
		head + kill + "'signer-1/cedar'":                                  `:4: fault[0].target: "signer-1/cedar" is not a target`,
		head + kill + "'gateway-3'":                                       `:4: fault[0].target: "gateway-3" is not a target`,
		head + kill + "'filler-1'":                                        `:4: fault[0].target: "filler-1" is not a target`,
		head + kill + "'gateway-db/primary'":                              `:4: fault[0].target: "gateway-db/primary" is not a target`,
		head + "[[fault]]\ndo = 'counterfeit'\ntarget = 'brindle'":        `:2: fault[0].amount: is missing`,
		head + "[[fault]]\ndo='counterfeit'\namount=1\ntarget='ashgrove'": `:5: fault[0].target: counterfeit acts on a destination`,
	} {
		if _, err := Parse("test.toml", []byte(text)); err == nil || !strings.HasPrefix(err.Error(), "test.toml"+want) {
			t.Errorf("%q\n got %v\nwant %s...", text, err, want)
		}
	}
}

func TestRoutesShareOnlyTheirSendersNoncesOnAshgrove(t *testing.T) {
	s := mustParse(t, routed)
	routes := s.Schedule().Routes()
	nonces, sent := map[User][]uint64{}, map[common.Address]uint64{}
	for _, route := range routes {
		for _, d := range route.Transfers[protocol.Ashgrove] {
			if sent[d.From] += d.Amount; d.Nth == 0 {
				nonces[d.Sender] = append(nonces[d.Sender], d.Nonce)
			}
		}
	}
	for sender, used := range nonces {
		if slices.Sort(used); len(slices.Compact(slices.Clone(used))) != len(used) || used[len(used)-1] != uint64(len(used)-1) {
			t.Errorf("user %d has the nonces %v", sender, used)
		}
	}
	opening := routes[2].Opening(protocol.Ashgrove)
	for from, amount := range sent {
		if opening.Balances[from] != amount+FundAllBalance {
			t.Errorf("%s sends %d, and starts with %d", from, amount, opening.Balances[from])
		}
	}

	s.Destinations, s.Traffic = nil, []Phase{s.Traffic[0], s.Traffic[2]}
	alone := s.Schedule().Transfers
	for chain := range alone {
		isSame := func(a, b Transfer) bool { b.Nonce = a.Nonce; return a == b }
		if !slices.EqualFunc(alone[chain], routes[0].Transfers[chain], isSame) {
			t.Errorf("other routes changed what is sent on %s", protocol.Side(chain))
		}
	}
}

func TestARouteHasOnlyItsFirstUsers(t *testing.T) {
	cedar := mustParse(t, routed).On(1).Schedule()
	for _, burn := range cedar.Transfers[protocol.Brindle] {
		if burn.Sender >= 10 {
			t.Errorf("user %d burns on cedar", burn.Sender)
		}
	}
	if funded := cedar.Opening(protocol.Brindle).Balances; funded[User(9).Address()] == 0 || funded[User(10).Address()] != 0 {
		t.Errorf("cedar funds %d accounts", len(funded))
	}
}

func TestOnwardBurnsFastDepositsAndAccountsLeaveTheRestOfASeedAlone(t *testing.T) {
	const plain = `duration = "20s"
[[destination]]
name = "cedar"
users = 10
[[traffic]]
route = "cedar"
stuck_share = 0.5
[[traffic]]
via = "gateway"
deposits = 200
burns = 200
`
	before := mustParse(t, plain).Schedule().Transfers
	schedule := mustParse(t, plain+"fast_share = 0.5\nonward = 20\nonward_to = 'cedar'\n[gateway]\naccounts = 3\n[fillers]\ncount = 1\ninventory = 9").Schedule()
	cedarUsers := map[common.Address]bool{}
	for user := range User(10) {
		cedarUsers[user.Address()] = true
	}
	var fast, onward, stuck int
	var byAccount [3]int
	for chain, transfers := range schedule.Transfers {
		var rest []Transfer
		numbers := map[User]uint64{}
		for i, sent := range transfers {
			byAccount[sent.Account]++
			if numbers[sent.Sender] += uint64(chain); sent.Number != numbers[sent.Sender] || i > 0 && sent.At < transfers[i-1].At {
				t.Fatalf("%+v is out of order", sent)
			}
			switch isStuck := slices.Contains(Refused(protocol.Brindle), sent.To); {
			case sent.IsOnward && (sent.OnwardTo != 1 || isStuck != sent.ToRefused || !isStuck && !cedarUsers[sent.To]), sent.IsFast && sent.Amount > 1_000*Unit:
				t.Fatalf("%+v is not what was asked for", sent)
			case sent.IsOnward && isStuck:
				stuck++
			case sent.IsOnward:
				onward++
			case sent.IsFast:
				fast++
				fallthrough
			default:
				rest = append(rest, sent)
			}
		}
		if !slices.EqualFunc(rest, before[chain], func(a, b Transfer) bool {
			return a.At == b.At && a.From == b.From && a.To == b.To && a.Amount == b.Amount
		}) {
			t.Errorf("the other transfers on %s have changed", protocol.Side(chain))
		}
	}
	isNear := func(got, want int) bool { return got > want*4/5 && got < want*6/5 }
	if !isNear(fast, 1_900) || !isNear(onward, 200) || !isNear(stuck, 200) || !isNear(byAccount[0], 2*byAccount[1]) || !isNear(byAccount[0], 3*byAccount[2]) {
		t.Errorf("%d are fast, %d go onward and %d are stuck there; the accounts send %v", fast, onward, stuck, byAccount)
	}
	if inventory := schedule.Routes()[1].Opening(protocol.Brindle).Balances[FillerUser(1).Address()]; inventory != 9*Unit {
		t.Errorf("the filler has %d on Cedar", inventory)
	}
}
