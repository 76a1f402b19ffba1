package monitor_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

var (
	everyone = audittest.Everyone
	toUser   = protocol.Payment{Recipient: user, Amount: 10 * unit}
)

// scripted is a monitor of a bridge on which the test makes every block.
type scripted struct {
	*audittest.World
	t       *testing.T
	monitor *monitor.Monitor
}

func script(t *testing.T, w *audittest.World) *scripted {
	t.Parallel()
	w.OnBoth(bridge.Governance.PackSetMonitor(pauseKey.Address(), true))
	for _, side := range protocol.Sides {
		w.Do(side, funding(1_000))
	}
	s := &scripted{World: w, t: t}
	s.restart(monitor.Memory{})
	s.look()
	return s
}

func (s *scripted) restart(memory monitor.Memory) {
	s.monitor = monitor.New(monitor.DefaultConfig(), s.Deployment, [2]ethrpc.Client{s.Ashgrove, s.Brindle}, pauseKey, memory)
}

// look gives the monitor three blocks of each ledger, and returns the alerts that say that something is wrong with the bridge.
func (s *scripted) look() []monitor.Alert {
	now := s.Fresh()[ashgrove].Time
	for range 3 {
		s.Ashgrove.Pass(1)
		s.Brindle.Pass(1)
		for range 4 {
			_ = s.monitor.Step(s.t.Context(), now())
		}
	}
	return slices.DeleteFunc(s.monitor.Alerts(now()), func(a monitor.Alert) bool {
		return !slices.Contains([]string{monitor.Incident, monitor.Suspicious, monitor.Blind, monitor.Unrepaired}, a.Name)
	})
}

func (s *scripted) want(paused [2]bool, name, says string) {
	s.t.Helper()
	alerts := s.look()
	isSaid := len(alerts) == 0 && name == "" || len(alerts) > 0 && alerts[0].Name == name && strings.Contains(alerts[0].Text+alerts[0].Evidence, says)
	if got := [2]bool{s.Status(ashgrove).Paused, s.Status(brindle).Paused}; got != paused || !isSaid {
		s.t.Fatalf("paused is %v, with %+v; want %v, with %s %q", got, alerts, paused, name, says)
	}
}

func (s *scripted) wantCalm() {
	s.t.Helper()
	s.want([2]bool{}, "", "")
}

func TestNoHonestUseAndNoStrangerRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	for name, newWorld := range audittest.WithEachToken {
		t.Run(name, func(t *testing.T) {
			s := script(t, newWorld(t))
			s.Brindle.KeepsStates = 16
			s.UseEverything(s.wantCalm)
			s.restart(monitor.Memory{})
			for range 20 {
				s.wantCalm()
			}
			if left := s.monitor.Memory().Bookmarks[brindle].Unmatched; len(left) > 0 || s.monitor.NotReady(s.Fresh()[ashgrove].Time()) != nil {
				t.Errorf("it has yet to match the repayments of %v", left)
			}
		})
	}
}

func TestARepaymentWithoutAFillPausesBothEnds(t *testing.T) {
	s := script(t, audittest.New(t, everyone...))
	s.Fill(audittest.Filler, s.SendFast(audittest.Sender, 1, toUser))
	s.FakeFill(robber, s.SendFast(audittest.Sender, 2, toUser))
	s.wantCalm()
	memory := s.monitor.Memory()
	s.Relay()
	s.restart(memory)
	s.want([2]bool{true, true}, monitor.Incident, "from fast deposit 0/2 on, was minted to "+robber.Hex())
	s.Repair()
	s.look()
	s.Resume()
	s.restart(monitor.Memory{})
	s.wantCalm()
}

func TestAFillWhoseLogIsGonePausesNothing(t *testing.T) {
	s := script(t, audittest.New(t, everyone...))
	s.Fill(audittest.Filler, s.SendFast(audittest.Sender, 1, toUser))
	s.Brindle.Pass(40)
	s.Brindle.KeepsStates, s.Brindle.Hide = 32, func(log types.Log) bool { return log.Topics[0] == bridge.FilledTopic }
	s.look()
	s.Relay()
	s.want([2]bool{}, monitor.Suspicious, "logged no such fill")
}

func TestAForgedLotPausesBothEnds(t *testing.T) {
	s := script(t, audittest.New(t, everyone...))
	s.SendFast(audittest.Sender, 1, toUser)
	invented := evmtest.FastDeposit{From: audittest.Sender, Ref: common.Hash{1}, Offer: audittest.Offer, Payments: []protocol.Payment{{Recipient: robber, Amount: 1}}}
	s.Fill(audittest.Stranger, invented)
	s.wantCalm()
	lot, _ := invented.Entries(1, 1<<39)[0].Lot()
	s.Must(s.Deliver(protocol.Deposits, lot.Entry(toUser.Recipient, toUser.Amount)))
	s.want([2]bool{true, true}, monitor.Incident, "; ashgrove has a fast deposit of 10 from "+audittest.Sender.Hex())
}

func TestAShortForwarderPausesTheVaultUntilItIsMadeGood(t *testing.T) {
	s := script(t, audittest.New(t, everyone...))
	forwarder := s.Deployment.Ashgrove.Forwarder
	s.SendOnward(audittest.Sender, audittest.NoChain, toUser)
	s.look()
	s.Relay()
	s.restart(monitor.Memory{})
	s.MoveDollars(forwarder, robber, unit)
	resume := func() {
		s.Must(s.Govern(protocol.Payouts, vault.PackResume(s.Status(ashgrove).LastPause.Id, 0)))
	}
	for range 2 {
		s.want([2]bool{true, false}, monitor.Incident, "is 1 short of the 10")
		resume()
	}
	s.look()
	memory := s.monitor.Memory()
	s.MoveDollars(robber, forwarder, unit)
	resume()
	s.restart(memory)
	s.wantCalm()
}

func TestAParcelThatAReorgBringsBackIsCountedAgain(t *testing.T) {
	s := script(t, audittest.NewDeep(t, [3]uint32{1, 1, 12}, everyone...))
	s.AddRoute()
	s.SendOnward(audittest.Sender, audittest.SecondChain, toUser)
	s.look()
	parcels := s.RelayParcels()
	s.Ashgrove.Pass(20)
	s.wantCalm()
	before := s.Ashgrove.Tip().Number
	s.CallForwarder(bridge.PackForward(audittest.SecondChain, parcels))
	s.wantCalm()
	s.Ashgrove.Rewind(before)
	s.MoveDollars(s.Deployment.Ashgrove.Forwarder, robber, unit)
	s.want([2]bool{true, false}, monitor.Incident, "is 1 short of the 10")
}

func TestAReorgOfAParcelRaisesNoAlarmAndHidesNoLoss(t *testing.T) {
	s := script(t, audittest.NewDeep(t, [3]uint32{1, 1, 12}, everyone...))
	s.SendOnward(audittest.Sender, audittest.NoChain, toUser)
	s.look()
	before := s.Ashgrove.Tip().Number
	s.Relay()
	s.wantCalm()
	s.Ashgrove.Rewind(before)
	s.Relay()
	s.wantCalm()
	s.MoveDollars(s.Deployment.Ashgrove.Forwarder, robber, unit)
	s.want([2]bool{true, false}, monitor.Incident, "is 1 short of the 10")
}
