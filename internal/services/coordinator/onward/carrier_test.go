package onward

import (
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/coordinator"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestParcelsGoOnInTheNextBlockWithOneCallForEachLedger(t *testing.T) {
	w := newWorld(t, nil)
	w.run(1)
	for range 3 {
		w.burn(toCedar, carol, 200)
		w.burn(toDunlin, carol, 1)
	}
	w.deliver()
	w.run(1)
	w.expect(600, 0)
	w.expectCalls(2, 0)
	w.must(w.routes[1].Relay(protocol.Deposits))
	if got := must.Get(w.routes[1].Balance(protocol.Brindle, bob)); got != 600*usualAmount {
		t.Errorf("the recipient has %s", got)
	}
}

func TestAnEmptyForwarderCostsOneCallABlock(t *testing.T) {
	w := newWorld(t, nil)
	if w.run(10); w.requests != 10*len(w.routes) || w.queries != 0 {
		t.Errorf("%d calls and %d log queries", w.requests, w.queries)
	}
}

func TestALoadBeyondOneTransactionIsSplit(t *testing.T) {
	for name, limit := range map[string]func(*Options){
		"by bytes": func(o *Options) { o.Limits.MaxTxBytes = 14_000 },
		"by gas":   func(o *Options) { o.Limits.MaxTxGas = 1_500_000 },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, nil)
			w.start(0, limit)
			w.burn(toCedar, carol, 1_000)
			w.deliver()
			w.run(2)
			if w.expect(1_000, 0); w.succeeded < 2 || w.reverted > 0 {
				t.Errorf("%d calls succeeded and %d reverted", w.succeeded, w.reverted)
			}
		})
	}
}

func TestARouteThatTakesNothingHoldsUpNoOtherAndCostsNoGas(t *testing.T) {
	for name, c := range map[string]struct {
		chainID uint64
		call    []byte
		reason  string
	}{
		"paused":  {toDunlin, bridge.Endpoint.PackPause(), "BridgePaused"},
		"closed":  {toDunlin, bridge.Endpoint.PackCloseDeposits(), "DepositsClosed"},
		"unknown": {toNowhere, bridge.Endpoint.PackPause(), "NoRoute"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, nil)
			w.asAdmin(w.routes[2].Ashgrove.Bridge, c.call)
			w.burn(c.chainID, carol, 100)
			w.burn(toCedar, carol, 2)
			w.deliver()
			w.run(5)
			w.expect(2, 100)
			if err := w.carriers[0].Obstacle(); err == nil || !strings.Contains(err.Error(), c.reason) {
				t.Errorf("the obstacle is %v", err)
			}
			w.passTheHour()
			w.run(3)
			if w.expect(2, 0); w.dollars(carol) != 100*usualAmount {
				t.Errorf("the refund address has %s", w.dollars(carol))
			}
			w.expectCalls(3, 0)
		})
	}
}

func TestParcelsGoOnOnceTheirRouteReopens(t *testing.T) {
	w := newWorld(t, nil)
	vault := w.routes[1].Ashgrove.Bridge
	w.asAdmin(vault, bridge.Endpoint.PackCloseDeposits())
	w.burn(toCedar, carol, 3)
	w.deliver()
	w.run(5)
	w.timelocked(1, vault, bridge.Endpoint.PackReopenDeposits())
	w.run(1)
	w.expect(3, 0)
}

func TestWhatTheSecondVaultPassesOverIsNotOfferedInEveryBlock(t *testing.T) {
	w := newWorld(t, nil)
	w.burnTo(toCedar, carol, protocol.Payment{Recipient: w.routes[1].Brindle.Token, Amount: usualAmount})
	w.deliver()
	w.run(20)
	w.start(0)
	w.run(20)
	w.expectCalls(1, 0)
	w.passTheHour()
	w.run(1)
	w.expect(0, 0)
}

func TestAParcelIsNotOfferedAgainBeforeTheLogsOfItsCallAreRead(t *testing.T) {
	w := newWorld(t, nil)
	w.burnTo(toCedar, carol, protocol.Payment{Recipient: w.routes[1].Brindle.Token, Amount: usualAmount})
	w.deliver()
	w.run(1)
	w.logsErr = errors.New("the block range is too wide")
	for range 3 {
		_ = w.carriers[0].Step(w.Context(), w.clock)
		w.mine()
	}
	w.logsErr = nil
	w.run(3)
	w.expectCalls(1, 0)
}

func TestTheLargestParcelFitsTheLeastBytesThatAFileMayAllow(t *testing.T) {
	w := newWorld(t, nil)
	w.burn(toCedar, carol, 256)
	w.deliver()
	w.must(w.step())
	tx := w.pool[evmtest.Key("carrier", 0).Address()][0]
	if w.mine(); tx.Size() > coordinator.LeastOnwardBytes {
		t.Errorf("its call has %d bytes", tx.Size())
	}
	w.expect(256, 0)

	config := coordinator.DefaultConfig()
	config.Deployment, config.Signers = "network.toml", []string{"http://signer"}
	config.Ashgrove.MaxTxBytes, config.Onward.Key.Keystore = coordinator.LeastOnwardBytes-1, "onward.json"
	if err := config.Validate(); err == nil || !strings.Contains(err.Error(), "max_tx_bytes must be at least") {
		t.Errorf("a file that allows fewer gets %v", err)
	}
}

func TestARefusedRefundAddressHoldsUpNoOtherAndIsPaidLater(t *testing.T) {
	w := newWorld(t, nil)
	token := w.routes[0].Ashgrove.Token
	for _, refundTo := range []common.Address{carol, bob, carol, alice} {
		w.burn(toNowhere, refundTo, 1)
	}
	w.deliver()
	w.asAdmin(token, dollar.PackBlacklist(carol))
	w.passTheHour()
	w.run(50)
	w.expect(0, 2)
	w.asAdmin(token, dollar.PackUnBlacklist(carol))
	w.home.Wait(uint64(mostRefusedFor / time.Second))
	w.run(1)
	w.expect(0, 0)
	w.expectCalls(2, 0)
}

func TestTheSecondVaultsFeeIsPaidUpToTheLimit(t *testing.T) {
	for fee, forwarded := range map[uint64]int{1_000: 5, 1_001: 0} {
		t.Run(big.NewInt(int64(fee)).String(), func(t *testing.T) {
			w := newWorld(t, nil)
			vault := w.routes[1].Ashgrove.Bridge
			w.timelocked(1, vault, bridge.Endpoint.PackSetTerms(bindings.Terms{Minimum: common.Big1, FeesGwei: [3]uint64{fee, fee, fee}, FeeRecipient: carol}))
			w.burn(toCedar, carol, 5)
			w.deliver()
			w.run(3)
			w.expect(forwarded, 5-forwarded)
			if paid := w.home.Tip().State.GetBalance(vault).Uint64(); paid != uint64(forwarded)*fee*params.GWei {
				t.Errorf("the Vault was paid %d wei", paid)
			}
			if err := w.carriers[0].Obstacle(); forwarded == 0 && (err == nil || !strings.Contains(err.Error(), "max_vault_fee_gwei")) {
				t.Errorf("the obstacle is %v", err)
			}
		})
	}
}

func TestARepairsMarkDoesNotTakeAFeeOverTheLimit(t *testing.T) {
	w := newWorld(t, nil)
	second := w.routes[1].Ashgrove
	w.timelocked(1, second.Bridge, bridge.Endpoint.PackSetTerms(bindings.Terms{Minimum: common.Big1, FeesGwei: [3]uint64{1_000, 1_000, 1_000}, FeeRecipient: carol}))
	w.asAdmin(second.Bridge, bridge.Endpoint.PackPause())
	status := must.Get(w.routes[1].Status(protocol.Ashgrove))
	w.timelocked(1, second.Inbox, bindings.NewInbox().PackRepair(evmtest.EmptyRepair(protocol.Ashgrove, status)))
	w.timelocked(1, second.Bridge, bridge.Endpoint.PackMarkFees())
	mark := w.home.Tip().Time/86_400 - 20_000
	w.asAdmin(second.Bridge, bridge.Endpoint.PackResume(status.LastPause.Id, 0))
	w.burn(toCedar, carol, 5)
	w.deliver()
	w.run(3)
	w.expect(5, 0)
	if paid := w.home.Tip().State.GetBalance(second.Bridge).Uint64(); paid != 5*(1_000*params.GWei+mark) {
		t.Errorf("the Vault was paid %d wei", paid)
	}
}

func TestALaneWhoseFeeIsTooHighHoldsUpNoOther(t *testing.T) {
	w := newWorld(t, nil)
	terms := bindings.Terms{Minimum: common.Big1, FeesGwei: [3]uint64{1, 1_000_000, 1_000_000}, FeeRecipient: carol}
	w.timelocked(1, w.routes[1].Ashgrove.Bridge, bridge.Endpoint.PackSetTerms(terms))
	w.burn(toCedar, carol, 5)
	w.burnTo(toCedar, carol, protocol.Payment{Recipient: bob, Amount: 200 * usualAmount})
	w.deliver()
	w.run(1)
	w.expect(5, 200)
}

func TestAStartFindsAParcelOfAnyAgeAndServesNewOnesMeanwhile(t *testing.T) {
	w := newWorld(t, nil)
	w.burn(toCedar, carol, 2)
	w.deliver()
	w.home.Pass(5 * recentBlocks)
	w.burn(toCedar, carol, 1)
	w.deliver()
	w.run(1)
	w.expect(1, 2)
	w.run(15)
	w.expect(1, 0)
	w.run(1)
	before := w.queries
	if w.run(100); w.queries != before {
		t.Errorf("it has made %d more log queries", w.queries-before)
	}
}

func TestAGiftToTheForwarderCostsFewQueries(t *testing.T) {
	w := newWorld(t, nil)
	home := w.routes[0].Ashgrove
	w.asAdmin(home.Token, dollar.PackMint(home.Forwarder, common.Big1))
	if w.run(100); w.queries > 130 {
		t.Errorf("%d log queries in 100 blocks", w.queries)
	}
	w.burn(toCedar, carol, 1)
	w.deliver()
	w.run(1)
	w.expect(1, 0)
}

func TestAParcelWhoseLogWasLeftOutIsFound(t *testing.T) {
	w := newWorld(t, nil)
	w.home.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.HeldTopic }
	w.run(1)
	w.burn(toCedar, carol, 1)
	w.deliver()
	w.run(3)
	w.expect(0, 1)
	w.home.Hide = nil
	w.run(2)
	w.expect(1, 0)
}

func TestAReorgThatUndoesAForwardingHasItMadeAgain(t *testing.T) {
	w := newWorld(t, nil)
	w.burn(toCedar, carol, 3)
	w.deliver()
	w.run(3)
	w.expect(3, 0)
	w.home.Reorg(4, false)
	w.expect(0, 3)
	w.run(1)
	w.expect(3, 0)
}

func TestACallThatBlocksLeaveOutIsRaised(t *testing.T) {
	w := newWorld(t, nil)
	w.minTip = 3 * params.GWei
	w.burn(toCedar, carol, 1)
	w.deliver()
	w.run(5)
	w.expect(1, 0)
	w.expectCalls(1, 0)
}

func TestABlockFromBeforeACallWasSentHasNotLeftItOut(t *testing.T) {
	w := newWorld(t, nil)
	w.burn(toCedar, carol, 1)
	w.deliver()
	began := w.clock
	for len(w.pool) == 0 {
		w.must(w.carriers[0].Step(t.Context(), began))
	}
	// That step was slow, and a block was made before its call reached the node.
	w.home.Wait(blockTime)
	w.home.MinePending(uint64(w.clock.Unix()))
	pooled := w.pool[w.carriers[0].sender.Address()]
	first := pooled[0]
	if w.must(w.step()); pooled[0] != first {
		t.Error("the call was replaced")
	}
	w.run(2)
	w.expect(1, 0)
}

func TestOfTwoCarriersOneWorksAndTheOtherTakesOver(t *testing.T) {
	w := newWorld(t, nil)
	w.start(1, func(o *Options) { o.Standby = false })
	flow := func(blocks int) {
		for range blocks {
			w.burn(toCedar, carol, 1)
			w.deliver()
			w.run(1)
		}
	}
	flow(10)
	w.expect(10, 0)
	w.expectCalls(10, 1)
	w.carriers[slices.IndexFunc(w.carriers, func(c *Carrier) bool { return c.isActive })] = nil
	flow(3)
	w.expect(13, 0)
	flow(1)
	w.expect(14, 0)
}

func TestACarrierWithoutAKeyOnlyWatches(t *testing.T) {
	w := newWorld(t, nil)
	w.start(0, func(o *Options) { o.Key = nil })
	w.burn(toCedar, carol, 1)
	w.deliver()
	if w.run(3); len(w.carriers[0].shelves[0].parcels) != 1 {
		t.Error("it has not found the parcel")
	}
	w.expect(0, 1)
}

func TestAFloodToLedgersWithoutRoutesCrowdsOutNoOtherParcel(t *testing.T) {
	s, now, head := newShelf(Route{}, nil, []uint64{toCedar}), time.Unix(100, 0), ethrpc.Header{Time: 100}
	add := func(chainID uint64) *parcel {
		held := protocol.Parcel{First: uint64(len(s.parcels)), ChainID: chainID, ForwardBy: 1_000, Transfers: make([]protocol.OnwardTransfer, 1)}
		s.parcels = append(s.parcels, &parcel{Parcel: held, waiting: common.Big1})
		return s.parcels[len(s.parcels)-1]
	}
	for n := range uint64(40_000) {
		add(toNowhere + n)
	}
	honest := add(toCedar)
	s.evict(head, now)
	calls := s.plan(outlook{moment: moment{time: now}, head: head, maxBytes: 128 << 10, isActive: true})
	if size := len(s.parcels) * int(honest.size()); size > maxShelfBytes || len(calls) != maxCalls || calls[0].parcels[0] != honest {
		t.Errorf("%d bytes of parcels give %d calls, the first to chain %d", size, len(calls), calls[0].chainID())
	}
}
