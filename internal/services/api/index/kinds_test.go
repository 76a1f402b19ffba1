package index

import (
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func withEveryone(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, func() string { return t.TempDir() + "/index.db" }, slices.Clone(audittest.Everyone)...)
}

func dollars(to common.Address, amount protocol.Amount) protocol.Payment {
	return protocol.Payment{Recipient: to, Amount: amount * protocol.Unit}
}

// expectSameWhenRebuilt compares the index with one that is made from nothing, through a provider of few logs at a time.
func (f *fixture) expectSameWhenRebuilt() {
	f.t.Helper()
	rebuilt := f.replica()
	for _, side := range protocol.Sides {
		rebuilt.host(side, new(bridgetest.Meter)).MaxLogs = 8
	}
	got, want := rebuilt.list(All(), 100), slices.DeleteFunc(f.list(All(), 100), func(t *Transfer) bool { return t.Stage == transfer.Reorged })
	if len(got) != len(want) {
		f.t.Fatalf("it has %d transfers when rebuilt, and had %d", len(got), len(want))
	}
	for i := range got {
		if !reflect.DeepEqual(got[i].Transfer, want[i].Transfer) {
			f.t.Fatalf("when rebuilt it has\n%+v\nand it had\n%+v", got[i].Transfer, want[i].Transfer)
		}
	}
}

func TestEveryKindOfTransferIsTalliedListedRebuiltAndPruned(t *testing.T) {
	f := withEveryone(t)
	seen, cursor, step := map[transfer.Stage]bool{}, f.now(), 0
	var heard []Change
	f.UseEverything(func() {
		f.tally(1)
		heard = append(heard, f.changes(&cursor, nil)...)
		if step++; step%7 == 2 {
			f.expectTrueSearches(seen)
		}
	})
	accounts := []common.Address{audittest.Filler, audittest.Stranger, {0x70}, {1, 0}, {1, 255}, audittest.Sender}
	f.expectTrueStatements(accounts...)
	f.expectSameWhenRebuilt()
	if f.expectTrueSearches(seen); !seen[transfer.Repaid] || !seen[transfer.Forwarding] || !seen[transfer.Refunded] || !seen[transfer.Owed] {
		t.Errorf("the history has only the stages %v", seen)
	}
	if again := f.changes(new(Beginning(f.Deployment)), nil); !slices.Equal(distinctIDs(again), distinctIDs(heard)) {
		t.Errorf("the stream had %d changes as they came, and has %d from the start", len(heard), len(again))
	}

	f.age(100)
	f.expectLeft(2, 5, 7) // The last two are one run.
	f.expectTrueStatements(accounts...)
	if left := f.count("SELECT (SELECT COUNT(*) FROM @fills) + COUNT(*) FROM @credits"); left != 0 {
		t.Errorf("%d fills and credits are left", left)
	}
}

// outcomes describes the account's transfers that the source still has, oldest first.
func (f *fixture) outcomes(account common.Address) (lines []string) {
	f.t.Helper()
	for _, t := range slices.Backward(f.list(From(account), 100)) {
		line := fmt.Sprint(t.Amount, " ", t.Stage)
		if t.Stage == transfer.Voided {
			line += fmt.Sprint(" as ", t.Void.Outcome)
		}
		if t.Fill != nil {
			line += fmt.Sprint(", fill ", t.Fill.Outcome)
		}
		if t.Stage != transfer.Reorged {
			lines = append(lines, line)
		}
	}
	return lines
}

func (f *fixture) expectOutcomes(account common.Address, want ...string) {
	f.t.Helper()
	f.Ashgrove.Pass(4)
	f.Brindle.Pass(4)
	f.tally(1)
	if got := f.outcomes(account); !slices.Equal(got, want) {
		f.t.Errorf("the transfers are %q, and should be %q", got, want)
	}
	f.expectTrueStatements(audittest.Filler)
}

func TestFastDepositsAreRightAfterARepair(t *testing.T) {
	f := withEveryone(t)
	fork := f.Ashgrove.Tip().Number
	f.Fill(audittest.Filler, f.SendFast(alice, 1, dollars(carol, 5)))
	f.SendFast(alice, 2, dollars(carol, 6))
	f.Relay()
	f.expectOutcomes(alice, "5 repaid, fill repaid", "6 minted")

	f.Ashgrove.Rewind(fork) // Both return under other numbers.
	f.Fill(audittest.Filler, f.SendFast(alice, 3, dollars(carol, 7)))
	f.SendFast(alice, 1, dollars(carol, 5))
	f.SendFast(alice, 2, dollars(carol, 6))
	f.Ashgrove.Pass(4)
	f.Repair()
	f.Resume()
	f.Relay()
	f.expectOutcomes(alice, "7 repaid, fill repaid", "5 voided as paid, fill voided", "6 voided as paid")
	f.expectSameWhenRebuilt()
}

func TestOnwardTransfersAreRightAfterARepairAndALoss(t *testing.T) {
	f := withEveryone(t)
	f.AddRoute()
	f.Brindle.Pass(4)
	fork := f.Brindle.Tip().Number
	f.SendOnward(alice, audittest.NoChain, dollars(carol, 5))
	first := f.RelayParcels()
	f.expectOutcomes(alice, "5 forwarding")

	f.Brindle.Rewind(fork) // It returns under another number.
	f.SendOnward(alice, audittest.NoChain, dollars(carol, 6))
	f.SendOnward(alice, audittest.NoChain, dollars(carol, 5))
	f.Brindle.Pass(4)
	f.Repair()
	f.Resume()
	second := f.RelayParcels()
	f.expectOutcomes(alice, "6 forwarding", "5 voided as unknown")

	f.Ashgrove.Wait(3_601)
	f.CallForwarder(bridge.PackGiveBack(first[0], common.Big1))
	f.expectOutcomes(alice, "6 refunding", "5 voided as unknown")
	f.CallForwarder(bridge.PackGiveBack(second[0], common.Big1))
	f.MoveDollars(f.Deployment.Ashgrove.Custodian, common.Address{9}, 3*protocol.Unit)
	f.SendOnward(alice, audittest.NoChain, dollars(carol, 8))
	f.WindDown()
	f.Ashgrove.Pass(4)
	f.Brindle.Pass(4)
	f.ShareLoss()
	f.Resume()
	for _, parcel := range f.RelayParcels() {
		f.Ashgrove.Wait(3_601)
		f.CallForwarder(bridge.PackGiveBack(parcel, big.NewInt(1)))
	}
	f.expectOutcomes(alice, "6 refunded", "5 voided as unknown", "8 refunded")
	f.expectSameWhenRebuilt()
}
