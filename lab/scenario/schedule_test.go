package scenario

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/protocol"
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
	if !reflect.DeepEqual(first[protocol.Ashgrove], s.Schedule().Transfers[protocol.Ashgrove]) {
		t.Error("changing the burns changed the deposits")
	}
	s.Seed++
	if reflect.DeepEqual(first[protocol.Ashgrove], s.Schedule().Transfers[protocol.Ashgrove]) {
		t.Error("two seeds gave one schedule")
	}
}

func TestScheduleHasTheShapeAskedFor(t *testing.T) {
	schedule := mustParse(t, uneven).Schedule()
	var hot []common.Address
	for user := range User(5) {
		hot = append(hot, user.Address())
	}
	stuck, blocked := Refused(protocol.Brindle), Refused(protocol.Ashgrove)
	for name, c := range map[string]struct {
		chain protocol.Side
		want  float64
		is    func(Transfer) bool
	}{
		"deposits":          {protocol.Ashgrove, 10_000, func(Transfer) bool { return true }},
		"late deposits":     {protocol.Ashgrove, 0, func(t Transfer) bool { return t.At >= 10*time.Second }},
		"hot senders":       {protocol.Ashgrove, 3_000, func(t Transfer) bool { return slices.Contains(hot, t.From) }},
		"hot recipients":    {protocol.Ashgrove, 2_700, func(t Transfer) bool { return slices.Contains(hot, t.To) }},
		"stuck":             {protocol.Ashgrove, 1_000, func(t Transfer) bool { return slices.Contains(stuck, t.To) }},
		"lower half by log": {protocol.Ashgrove, 4_500, func(t Transfer) bool { return t.Amount < 100*Unit }},
		"the fixed band":    {protocol.Ashgrove, 1_000, func(t Transfer) bool { return t.Amount == 5_000*Unit }},
		"burns":             {protocol.Brindle, 1_100, func(Transfer) bool { return true }},
		"blocked":           {protocol.Brindle, 1_000, func(t Transfer) bool { return slices.Contains(blocked, t.To) }},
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
	for _, chain := range protocol.Sides {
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

func TestAppsSendTheSameTransfersInBatchesWithinASecond(t *testing.T) {
	s := mustParse(t, uneven)
	arrivals := s.Schedule().Transfers[protocol.Ashgrove]
	for _, apps := range []int{1, 7} { // One app fills its batches before the second is over.
		s.Users.Apps, s.Users.Partners, s.Traffic[0].BatchDeposits = apps, 2, true
		schedule := s.Schedule()
		type terms struct {
			to     common.Address
			amount uint64
		}
		waiting, senders, batches := map[terms][]time.Duration{}, map[User]bool{}, 0
		for _, d := range arrivals {
			waiting[terms{d.To, d.Amount}] = append(waiting[terms{d.To, d.Amount}], d.At)
		}
		for _, d := range schedule.Transfers[protocol.Ashgrove] {
			key := terms{d.To, d.Amount}
			if len(waiting[key]) == 0 || d.At < waiting[key][0] || d.At > waiting[key][0]+time.Second || d.Nth >= largestBatch {
				t.Fatalf("%+v is sent, and such transfers arrived at %v", d, waiting[key])
			}
			if waiting[key], senders[d.Sender] = waiting[key][1:], true; d.Nth == 0 {
				batches++
			}
		}
		partners := map[common.Address]bool{}
		for _, burn := range schedule.Transfers[protocol.Brindle] {
			if !burn.ToRefused {
				partners[burn.To] = true
			}
		}
		if sent := len(schedule.Transfers[protocol.Ashgrove]); sent != len(arrivals) || batches > sent/100 || len(senders) != apps || len(partners) != 2 {
			t.Errorf("%d of %d deposits, in %d batches from %d apps, and %d partners", sent, len(arrivals), batches, len(senders), len(partners))
		}
	}
}

func TestFundAllFundsEveryone(t *testing.T) {
	schedule := mustParse(t, "duration = \"1s\"\n[users]\ncount = 50\nfund_all = true").Schedule()
	for _, chain := range protocol.Sides {
		if balances := schedule.Opening(chain).Balances; len(balances) != 50 || balances[User(49).Address()] == 0 {
			t.Errorf("%s funds %d users", chain, len(balances))
		}
	}
}

func TestNewcomersAndBlockedPartnersChangeOnlyRecipients(t *testing.T) {
	const text = "duration = '10s'\n[users]\ncount = 50\nfund_all = true\npartners = 4\n%s\n[[traffic]]\ndeposits = 400\nburns = 400\n%s"
	usual := mustParse(t, fmt.Sprintf(text, "", "")).Schedule()
	mixed := mustParse(t, fmt.Sprintf(text, "blocked_partners = 1", "new_share = 0.25")).Schedule()
	for _, chain := range protocol.Sides {
		changed, recipients, opening := 0, map[common.Address]bool{}, mixed.Opening(chain.Other())
		for i, transfer := range mixed.Transfers[chain] {
			before := usual.Transfers[chain][i]
			if opening.Balances[transfer.To] == 0 {
				changed, recipients[transfer.To] = changed+1, true
				before.To, before.ToRefused = transfer.To, slices.Contains(opening.Refused, transfer.To)
			}
			if transfer != before {
				t.Fatalf("%+v became %+v", before, transfer)
			}
		}
		share, distinct := float64(changed)/float64(len(mixed.Transfers[chain])), [2]int{changed, 1}[chain]
		if math.Abs(share-0.25) > 0.03 || len(recipients) != distinct {
			t.Errorf("from %s, a share of %.2f goes to %d addresses that hold nothing, want 0.25 to %d", chain, share, len(recipients), distinct)
		}
	}
}
