package scenario

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const uneven = `seed = 3
duration = "30s"
[users]
count = 500
hot = 5
hot_share = 0.3
idle_supply = 1_000
[[traffic]]
at = "0s"
deposits = 1000
burns = 10
stuck_share = 0.1
amounts = [{ share = 0.9, min = 10, max = 1_000 }, { share = 0.1, min = 5_000, max = 5_000 }]
[[traffic]]
at = "10s"
[[traffic]]
at = "20s"
burns = 100
blocked_share = 1
[[traffic]]
at = "40s"
deposits = 1000
`

func TestScheduleFollowsTheSeed(t *testing.T) {
	s := mustParse(t, uneven)
	first := s.Schedule().Transfers
	if !reflect.DeepEqual(first, s.Schedule().Transfers) {
		t.Error("one seed gave two schedules")
	}
	s.Traffic[0].Burns *= 2
	if !reflect.DeepEqual(first[Ashgrove], s.Schedule().Transfers[Ashgrove]) {
		t.Error("changing the burns changed the deposits")
	}
	s.Seed++
	if reflect.DeepEqual(first[Ashgrove], s.Schedule().Transfers[Ashgrove]) {
		t.Error("two seeds gave one schedule")
	}
}

func TestScheduleHasTheShapeAskedFor(t *testing.T) {
	schedule := mustParse(t, uneven).Schedule()
	var hot []common.Address
	for user := range User(5) {
		hot = append(hot, user.Address())
	}
	stuck, blocked := Refused(Brindle), Refused(Ashgrove)
	for name, c := range map[string]struct {
		chain Chain
		want  float64
		is    func(Transfer) bool
	}{
		"deposits":          {Ashgrove, 10_000, func(Transfer) bool { return true }},
		"late deposits":     {Ashgrove, 0, func(t Transfer) bool { return t.At >= 10*time.Second }},
		"hot senders":       {Ashgrove, 3_000, func(t Transfer) bool { return slices.Contains(hot, t.From) }},
		"hot recipients":    {Ashgrove, 2_700, func(t Transfer) bool { return slices.Contains(hot, t.To) }},
		"stuck":             {Ashgrove, 1_000, func(t Transfer) bool { return slices.Contains(stuck, t.To) }},
		"lower half by log": {Ashgrove, 4_500, func(t Transfer) bool { return t.Amount < 100*Unit }},
		"the fixed band":    {Ashgrove, 1_000, func(t Transfer) bool { return t.Amount == 5_000*Unit }},
		"burns":             {Brindle, 1_100, func(Transfer) bool { return true }},
		"blocked":           {Brindle, 1_000, func(t Transfer) bool { return slices.Contains(blocked, t.To) }},
	} {
		got := 0.0
		for _, transfer := range schedule.Transfers[c.chain] {
			if c.is(transfer) {
				got++
			}
		}
		if math.Abs(got-c.want) > 4*math.Sqrt(c.want) {
			t.Errorf("%s: %.0f, want about %.0f", name, got, c.want)
		}
	}
}

func TestOpeningPaysForExactlyWhatIsSent(t *testing.T) {
	schedule := mustParse(t, uneven).Schedule()
	for _, chain := range Chains {
		opening := schedule.Opening(chain)
		nonces := map[common.Address]uint64{}
		for _, transfer := range schedule.Transfers[chain] {
			if transfer.Nonce != nonces[transfer.From] {
				t.Fatalf("%s: nonce %d after %d transfers", chain, transfer.Nonce, nonces[transfer.From])
			}
			nonces[transfer.From]++
			opening.Balances[transfer.From] -= transfer.Amount
			opening.Supply -= transfer.Amount
		}
		if idle := [2]uint64{0, 1_000 * Unit}[chain]; opening.Supply != idle || len(opening.Senders) != len(nonces) {
			t.Errorf("%s: %d left over and %d senders, want %d and %d", chain, opening.Supply, len(opening.Senders), idle, len(nonces))
		}
		for sender := range nonces {
			if opening.Balances[sender] != 0 {
				t.Errorf("%s: %s is left with %d", chain, sender, opening.Balances[sender])
			}
		}
	}
}

func TestFundAllFundsEveryone(t *testing.T) {
	schedule := mustParse(t, "duration = \"1s\"\n[users]\ncount = 50\nfund_all = true").Schedule()
	for _, chain := range Chains {
		if balances := schedule.Opening(chain).Balances; len(balances) != 50 || balances[User(49).Address()] == 0 {
			t.Errorf("%s funds %d users", chain, len(balances))
		}
	}
}
