package api

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

var forgedDeposit = protocol.Entry{Kind: protocol.Deposit, Sender: bob, Recipient: carol, Amount: protocol.Unit, Detail: 1 << 39}

// signersDown lists five signers that never answer.
func signersDown(c *Config) { c.Signers = slices.Repeat([]string{"http://signer.invalid"}, 5) }

// follow lets the replica index one ledger alone.
func (r *replica) follow(side protocol.Side) {
	r.nodes[side].announce()
	r.Must(r.ledgers[side].follow(r.t.Context()))
}

// relayUnseen delivers the deposits, and lets the replica follow only Brindle.
func (r *replica) relayUnseen() {
	r.Relay()
	r.follow(protocol.Brindle)
}

// expectStage checks the stage of a transaction's transfer, by its hash, by its ID and in a list.
func (r *replica) expectStage(tx string, stage transfer.Stage) Transfer {
	r.t.Helper()
	got := fetch[TransferPage](r, "/v1/transactions/"+tx).Transfers[0]
	all := fetch[TransferPage](r, "/v1/transfers").Transfers
	ways := []Transfer{got, all[slices.IndexFunc(all, func(t Transfer) bool { return t.Source.Hash.Hex() == tx })]}
	if got.ID != "" {
		ways = append(ways, fetch[OneTransfer](r, "/v1/transfers/"+got.ID).Transfer)
	}
	for _, t := range ways {
		if t.Stage != stage || (stage == transfer.Held && (t.Reason != transfer.ForRepair || t.Final || !t.ExpectedAt.IsZero())) {
			r.t.Fatalf("it should be %s: %+v", stage, t)
		}
	}
	return got
}

// A reorg renumbers a deposit, and it is minted. The replica follows Brindle, but has only the lost branch of Ashgrove.
func TestADepositOnALostBranchIsHeldAndNeverCalledWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		lostBlocks int               // after the deposit
		dollars    []protocol.Amount // the new branch's deposits
		id         string
		rotates    bool
	}{
		"swapped":                                {0, []protocol.Amount{7, 5}, "deposits/0/1", false},
		"its number is not taken":                {0, []protocol.Amount{7}, "deposits/0/1", false},
		"beyond the indexed count":               {0, []protocol.Amount{5, 6, 7}, "deposits/0/3", false},
		"it was confirmed there":                 {2, []protocol.Amount{7}, "deposits/0/1", false},
		"that branch outlasts the delivery":      {2 * maxSkew, []protocol.Amount{7}, "deposits/0/1", false},
		"a signer is rotated in and out, unseen": {2, []protocol.Amount{7}, "deposits/0/1", true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, signersDown)
			r.rotate(0, 1, 2, 3, 4)
			fork := r.Ashgrove.Tip().Number
			r.deposit(alice, bob, 5)
			tx := r.deposit(alice, bob, 7)
			r.Ashgrove.Pass(c.lostBlocks)
			r.index()
			r.Ashgrove.Rewind(fork)
			r.Ashgrove.Pass(1)
			for _, dollars := range c.dollars {
				r.deposit(alice, bob, dollars)
			}
			if r.Ashgrove.Pass(c.lostBlocks + 4); c.rotates {
				r.rotate(0, 1, 2, 3, 5)
				r.Relay()
				r.rotate(0, 1, 2, 3, 4)
			}
			if r.relayUnseen(); c.lostBlocks == 0 && len(c.dollars) > 1 { // The ledgers' last common number is not confirmed.
				r.expectDoubt("/v1/transactions/" + tx)
			} else {
				r.expectStage(tx, transfer.Held)
			}
			r.index()
			if got := fetch[OneTransfer](r, "/v1/transfers/"+c.id).Transfer; got.Amount != 7*protocol.Unit || got.Stage != transfer.Minted {
				t.Fatalf("%+v", got)
			}
		})
	}
}

func TestAForgeryHoldsOnlyItsLanesUnfinishedTransfers(t *testing.T) {
	r := startReplica(t, signersDown)
	minted := r.deposit(alice, carol, 3)
	r.Ashgrove.Pass(4)
	r.Relay()
	r.index()
	events := listen(t, r.url+"/v1/events", "")
	robbed, behind, otherLane := r.deposit(alice, bob, 5), r.deposit(alice, bob, 7), r.deposit(alice, bob, 2000)
	r.Ashgrove.Pass(4)
	r.Must(r.Deliver(protocol.Deposits, forgedDeposit))
	unconfirmed := r.deposit(alice, bob, 9)
	r.follow(protocol.Brindle) // The stream reads meanwhile, and must not find the deposits before the forgery.
	r.index()
	for _, tx := range []string{robbed, behind, unconfirmed} {
		r.expectStage(tx, transfer.Held)
	}
	r.expectStage(minted, transfer.Minted)
	r.expectStage(otherLane, transfer.Signing)
	for i := range r.tallies[protocol.Ashgrove].feeds {
		r.tallies[protocol.Ashgrove].add(i, "", bridge.DirectionStatus{}, protocol.Page{}, false, r.now())
	}
	if got := fetch[Status](r, "/v1/status").Deposits; got.Reason != "repair" {
		t.Errorf("%+v", got)
	}
	if got := expectEvent(events, "sent 5").Transfer; got.Stage != transfer.Held {
		t.Errorf("its event has %+v", got)
	}
}

func TestARepairEndsTheHold(t *testing.T) {
	forged := protocol.Entry{Kind: protocol.Burn, Recipient: carol, Amount: protocol.Unit}
	for name, theft := range map[string]func(waiting []protocol.Entry) []protocol.Entry{
		"in a true entry's place": func([]protocol.Entry) []protocol.Entry { return []protocol.Entry{forged} },
		"beyond the outbox":       func(w []protocol.Entry) []protocol.Entry { return append(w, forged, forged) },
		"out of order":            func(w []protocol.Entry) []protocol.Entry { return w[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, signersDown)
			isAnyHeld := func() bool {
				r.index()
				return slices.ContainsFunc(fetch[TransferPage](r, "/v1/transfers").Transfers, func(t Transfer) bool { return t.Stage == transfer.Held })
			}
			burn(r.World, 5)
			burn(r.World, 6)
			r.Must(r.Deliver(protocol.Payouts, theft(r.Waiting(protocol.Payouts))...))
			if burn(r.World, 8); !isAnyHeld() {
				t.Error("the theft holds nothing")
			}
			for i, step := range []func(){r.Repair, r.Resume, func() { burn(r.World, 7) }, r.Relay} {
				if step(); isAnyHeld() {
					t.Errorf("a transfer is held after step %d", i)
				}
			}
		})
	}
}

func TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault(t *testing.T) {
	r := startReplica(t)
	tx := r.deposit(alice, bob, 50_000)
	r.Ashgrove.Pass(3)
	r.Relay()
	r.Brindle.Pass(3)
	r.index()
	r.Ashgrove.Shorten(3)
	r.Brindle.Shorten(3)
	for range 2 {
		if r.index(); !r.expectStage(tx, transfer.Minted).Final {
			t.Error("it is no longer final")
		}
		r = r.restart()
	}
	unaware := newReplica(t, r.World)
	unaware.index()
	unaware.expectDoubt("/v1/transactions/" + tx)
	r.OnBoth(bridge.Endpoint.PackPause())
	unaware.index()
	unaware.expectDoubt("/v1/transactions/" + tx)
	r.Ashgrove.Pass(1)
	unaware.index()
	unaware.expectStage(tx, transfer.Minted)
}

// startHolding returns a replica with the default limits on a head's age, which holds blocks back as a real one does.
func startHolding(t *testing.T) *replica {
	r := startReplica(t, defaultAges, signersDown)
	r.wait(4)
	for side, ledger := range r.ledgers {
		ledger.holdFor = r.usualHold[side]
	}
	return r
}

func (r *replica) setClock() { r.clock.Store(int64(max(r.Ashgrove.Tip().Time, r.Brindle.Tip().Time))) }

func TestOrdinaryLagIsAnsweredAsOfTheLastBlocksThatFit(t *testing.T) {
	for name, c := range map[string]struct{ seen, reorged bool }{
		"the index lacks the burn": {}, "it has yet to confirm it": {seen: true}, "it has a lost branch": {seen: true, reorged: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := startHolding(t)
			r.Send(protocol.Payouts, alice, bob, 5*protocol.Unit)
			r.Send(protocol.Payouts, alice, bob, 6*protocol.Unit)
			if r.setClock(); c.seen {
				r.follow(protocol.Brindle)
			}
			if c.reorged {
				r.Brindle.Rewind(r.Brindle.Tip().Number - 1)
				r.Send(protocol.Payouts, alice, bob, 7*protocol.Unit)
			}
			before := fetch[TransferPage](r, "/v1/transfers")
			r.Brindle.Pass(1)
			r.Relay()
			r.setClock()
			r.follow(protocol.Ashgrove)
			if during := r.expectNoneHeld(); during != before.AsOf {
				t.Fatalf("while Brindle's nodes lag, it says %+v", during)
			}
			if got := fetch[Reserves](r, "/v1/reserves").Now; got.Unmatched != 0 {
				t.Errorf("the reserves are %+v", got)
			}
			r.follow(protocol.Brindle)
			r.follow(protocol.Ashgrove)
			if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/2"); got.Transfer.Stage != transfer.Released || got.AsOf.Ashgrove != r.Ashgrove.Tip().Number {
				t.Errorf("afterwards it says %+v", got)
			}
		})
	}
}

// Both ledgers go on, and the replica is asked every second.
func TestAForgeryShowsWithinSecondsAndFailsNoAnswer(t *testing.T) {
	for _, direction := range protocol.Directions {
		t.Run(string(direction), func(t *testing.T) {
			r := startHolding(t)
			r.Send(direction, alice, bob, 5*protocol.Unit)
			r.wait(2)
			forged := r.Waiting(direction)[0]
			forged.Recipient = carol
			r.Must(r.Deliver(direction, forged))
			for began := r.now(); fetch[TransferPage](r, "/v1/transfers").Transfers[0].Stage != transfer.Held; r.wait(1) {
				if r.now().Sub(began) > 10*time.Second {
					t.Fatal("the forgery does not show")
				}
			}
		})
	}
}

func TestASourceThatLagsTooLongMakesAReplicaBehindAndHoldsNothing(t *testing.T) {
	r := startHolding(t)
	r.Send(protocol.Payouts, alice, bob, 5*protocol.Unit)
	r.follow(protocol.Brindle)
	r.Brindle.Pass(1)
	r.Relay()
	for r.setClock(); r.ledgers[protocol.Ashgrove].tip().Hash != r.Ashgrove.Tip().Hash; r.clock.Add(1) {
		r.follow(protocol.Ashgrove)
		if reply := r.request("/v1/transfers/payouts/0/1"); reply.Code == http.StatusOK {
			r.expectStage(r.ledgers[protocol.Brindle].tip().Hash.Hex(), transfer.Confirming)
		}
	}
	r.refuses("/v1/transfers/payouts/0/1", http.StatusServiceUnavailable, "its newest block of Brindle dates from")
}

func TestASoundBridgeNeedsNoSignerForItsStages(t *testing.T) {
	for _, depth := range []int{0, 1} { // of a reorg that the replica misses meanwhile
		t.Run(strconv.Itoa(depth), func(t *testing.T) {
			r := startReplica(t, signersDown)
			for i := range protocol.Amount(3) {
				r.deposit(alice, bob, 1+i)
				r.index()
				r.Ashgrove.Rewind(r.Ashgrove.Tip().Number - uint64(depth))
				minted := r.deposit(alice, bob, 11+i)
				r.Ashgrove.Pass(4)
				r.relayUnseen()
				signing := r.deposit(alice, bob, 21+i)
				r.Ashgrove.Pass(2)
				confirming := r.deposit(alice, bob, 31+i)
				r.index()
				r.expectStage(minted, transfer.Minted)
				r.expectStage(signing, transfer.Signing)
				r.expectStage(confirming, transfer.Confirming)
			}
		})
	}
}

// expectNoneHeld checks that no transfer is held, and returns the blocks of that answer.
func (r *replica) expectNoneHeld() AsOf {
	r.t.Helper()
	page := fetch[TransferPage](r, "/v1/transfers")
	if slices.ContainsFunc(page.Transfers, func(t Transfer) bool { return t.Stage == transfer.Held }) {
		r.t.Fatalf("an honest bridge has a transfer held: %+v", page)
	}
	return page.AsOf
}

// The replica has missed a few seconds, in which each ledger delivered what the other had just confirmed.
func TestTwoLedgersDoNotHoldEachOtherBack(t *testing.T) {
	r := startHolding(t)
	r.Send(protocol.Deposits, alice, bob, 5*protocol.Unit)
	r.Send(protocol.Payouts, alice, bob, 6*protocol.Unit)
	r.Ashgrove.Pass(1)
	r.Brindle.Pass(1)
	r.Relay()
	r.setClock()
	r.index()
	r.index()
	if got := r.expectNoneHeld(); got.Ashgrove != r.Ashgrove.Tip().Number || got.Brindle != r.Brindle.Tip().Number {
		t.Errorf("its nodes are at %d and %d, and it answers as of %+v", r.Ashgrove.Tip().Number, r.Brindle.Tip().Number, got)
	}
}

// Every block of Brindle mints, and Ashgrove's nodes get each block two rounds late.
func TestASteadyLagUnderSteadyTrafficHoldsNothing(t *testing.T) {
	for name, startsApart := range map[string]bool{"from a pair that fits": false, "from one that does not, as after a start": true} {
		t.Run(name, func(t *testing.T) {
			r := startHolding(t)
			r.deposit(alice, bob, 5)
			heads := []ethrpc.Header{r.Ashgrove.Tip().Header, r.Ashgrove.Tip().Header}
			for round := range 20 {
				if r.ledgers[protocol.Brindle].holdFor = r.usualHold[protocol.Brindle]; startsApart && round < 3 {
					r.ledgers[protocol.Brindle].holdFor = 0
				}
				r.deposit(alice, bob, 5)
				heads = append(heads, r.Ashgrove.Tip().Header)
				r.Must(r.Deliver(protocol.Deposits, r.Waiting(protocol.Deposits)[0]))
				r.setClock()
				r.nodes[protocol.Ashgrove].announced.Store(&heads[round])
				r.Must(r.ledgers[protocol.Ashgrove].follow(t.Context()))
				if r.follow(protocol.Brindle); round < 5 {
					continue
				}
				if got := r.expectNoneHeld(); got.Brindle+2 != r.Brindle.Tip().Number {
					t.Fatalf("Brindle is at block %d, and it answers as of %+v", r.Brindle.Tip().Number, got)
				}
			}
		})
	}
}

// The replica has seen a reorg remove a deposit, and not the block that took it again.
func TestAMintedDepositIsNotCalledReorgedAsOfItsMint(t *testing.T) {
	r := startHolding(t)
	fork := r.Ashgrove.Tip().Number
	tx := r.deposit(alice, bob, 7)
	r.index()
	r.Ashgrove.Rewind(fork)
	r.wait(2)
	r.deposit(alice, bob, 7)
	rename(r.Ashgrove, common.HexToHash(tx))
	r.Ashgrove.Pass(1)
	r.relayUnseen()
	r.expectStage(tx, transfer.Reorged)
	if got := r.expectNoneHeld(); got.Brindle >= r.Brindle.Tip().Number {
		t.Errorf("it is reorged as of %+v, which has minted it", got)
	}
	r.index()
	r.expectStage(tx, transfer.Minted)
}

// An equal deposit of another branch may be the one that was refused.
func TestAHeldDepositClaimsNoRefund(t *testing.T) {
	r := startReplica(t)
	r.Must(r.Govern(protocol.Deposits, bridge.Mint.PackSetRefused(carol, true)))
	tx := r.deposit(alice, carol, 50_000)
	r.Ashgrove.Pass(3)
	forged := forgedDeposit
	forged.Recipient, forged.Amount = bob, 50_000*protocol.Unit
	r.Must(r.Deliver(protocol.Deposits, append(r.Waiting(protocol.Deposits), forged)...))
	r.index()
	r.expectStage(tx, transfer.Refunding)
	delivery := r.Brindle.Tip().Hash
	r.Ashgrove.Shorten(3)
	r.OnBoth(bridge.Endpoint.PackPause())
	r = newReplica(t, r.World)
	r.index()
	if got := r.expectStage(tx, transfer.Held); got.Refund != nil {
		t.Errorf("its refund is %+v", got.Refund)
	}
	got := fetch[TransferPage](r, "/v1/transactions/"+delivery.Hex()).Transfers
	if len(got) != 2 || !slices.ContainsFunc(got, func(t Transfer) bool { return t.Stage == transfer.Held }) {
		t.Errorf("the delivery should list the deposit and the refund apart: %+v", got)
	}
}
