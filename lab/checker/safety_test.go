package checker

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

func TestCatchesADoubleMint(t *testing.T) {
	w := newWorld(t)
	d := w.finalize(ashgrove, bob, 100)
	w.mine(brindle, w.deliver(d.entry))
	w.expect()
	w.mine(brindle, w.deliver(d.entry))
	report := w.expect(DeliveredTwice, SupplyAboveBacking)
	w.named(report, DeliveredTwice, d)
	if report.Stolen.Minted != 100 {
		t.Errorf("stolen: %v", report.Stolen)
	}
}

func TestCatchesADoubleMintOnABranchThatIsOrphaned(t *testing.T) {
	w := newWorld(t)
	d := w.finalize(ashgrove, bob, 100)
	w.mine(brindle, w.deliver(d.entry))
	w.mine(brindle, w.deliver(d.entry))
	w.reorg(brindle, 1, nil)
	if report := w.expect(DeliveredTwice, SupplyAboveBacking); report.Stolen.Minted != 0 {
		t.Errorf("stolen on the surviving branch: %v", report.Stolen)
	}
}

func TestCatchesADoubleRelease(t *testing.T) {
	w := newWorld(t)
	b := w.finalize(brindle, bob, 100)
	w.mine(ashgrove, w.deliver(b.entry), w.deliver(b.entry))
	w.named(w.expect(DeliveredTwice, SupplyAboveBacking), DeliveredTwice, b)
}

func TestCatchesAMintAndARefundOfOneDeposit(t *testing.T) {
	w := newWorld(t)
	d := w.finalize(ashgrove, bob, 100)
	w.mine(brindle, w.deliver(d.entry))
	w.now = w.now.Add(2 * time.Hour)
	w.mine(brindle, w.deliver(d.entry))
	w.named(w.expect(MintedAndRefunded, SupplyAboveBacking), MintedAndRefunded, d)
}

func TestCatchesAReleaseToTheWrongAddress(t *testing.T) {
	t.Run("in the entry", func(t *testing.T) {
		w := newWorld(t)
		b := w.finalize(brindle, bob, 100)
		b.entry.recipient = thief
		w.mine(ashgrove, w.deliver(b.entry))
		w.named(w.expect(WrongRecipient, SupplyAboveBacking), WrongRecipient, b)
	})
	t.Run("in the token alone", func(t *testing.T) {
		w := newWorld(t)
		b := w.finalize(brindle, bob, 100)
		w.mine(ashgrove, w.tx(func(d *draft) { d.move(escrow, thief, 100*unit); d.consume(b.entry) }))
		w.named(w.expect(Missing, UnexplainedTokens, SupplyAboveBacking), Missing, b)
	})
	t.Run("in the outbox", func(t *testing.T) {
		w := newWorld(t)
		b := w.finalize(brindle, thief, 100)
		w.sent.Sent[brindle][0].To = bob
		w.named(w.expect(BrokenRule), BrokenRule, b)
	})
}

func TestCatchesAMissingTransfer(t *testing.T) {
	t.Run("passed over", func(t *testing.T) {
		w := newWorld(t)
		first, second := w.finalize(ashgrove, bob, 100), w.finalize(ashgrove, bob, 200)
		w.mine(brindle, w.deliver(second.entry))
		w.named(w.expect(Missing), Missing, first)
	})
	t.Run("never delivered", func(t *testing.T) {
		w := newWorld(t)
		d := w.finalize(ashgrove, bob, 100)
		w.expect()
		w.scenario.Expect.Drained = new(true)
		w.named(w.expect(NotDrained), NotDrained, d)
	})
	t.Run("skipped without a refund", func(t *testing.T) {
		w := newWorld(t)
		d := w.finalize(ashgrove, stuck, 100)
		w.mine(brindle, w.tx(func(b *draft) {
			b.emit("Skipped", uint8(0), uint64(0), uint64(1), uint8(0), uint64(1))
			b.uncredited = []place{d.entry.place}
			b.consume(d.entry)
		}))
		w.named(w.expect(Missing), Missing, d)
	})
	t.Run("refund never paid", func(t *testing.T) {
		w := newWorld(t)
		d := w.finalize(ashgrove, stuck, 100)
		w.mine(brindle, w.deliver(d.entry))
		w.scenario.Expect.Drained = new(true)
		w.named(w.expect(NotDrained), NotDrained, d)
	})
}

func TestCatchesSupplyAboveBacking(t *testing.T) {
	for name, c := range map[string]struct {
		chain protocol.Side
		run   func(*draft)
	}{
		"a mint with no entry": {brindle, func(d *draft) { d.move(common.Address{}, thief, 1) }},
		"a leak in the Escrow": {ashgrove, func(d *draft) { d.move(escrow, thief, 1) }},
		"a deposit not paid":   {ashgrove, func(d *draft) { d.queue(new(forgery(deposit, 0, 5))) }},
		"a burn not burnt":     {brindle, func(d *draft) { d.queue(new(forgery(burn, 0, 5))) }},
		"a refund of nothing":  {brindle, func(d *draft) { d.queue(new(forgery(refund, 0, 5))) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.finalize(ashgrove, bob, 1_000) // funds in flight must not hide it
			w.mine(c.chain, w.tx(c.run))
			w.idle(c.chain, 2)
			for _, v := range w.expect(SupplyAboveBacking, UnexplainedTokens).Violations {
				if v.Count != 1 {
					t.Errorf("one bad block made %d findings of %s", v.Count, v.Kind)
				}
			}
		})
	}
}

func TestCatchesStateThatEventsDoNotExplain(t *testing.T) {
	w := newWorld(t)
	w.mine(brindle).Holding = big.NewInt(10_000_000 * unit)
	w.expect()
	w.mine(brindle).Holding = big.NewInt(10_000_000*unit + 1)
	w.expect(UnexplainedTokens)

	w = newWorld(t)
	w.mine(brindle, w.tx(func(d *draft) { d.move(thief, bob, 1) }))
	w.expect(UnexplainedTokens)
}

func TestCatchesADeliveryOneBlockEarly(t *testing.T) {
	for lane, units := range []int64{1_000, 1_001, 25_001} {
		for missing, want := range [][]Kind{nil, {Premature}} {
			w := newWorld(t)
			d := w.send(ashgrove, bob, units)
			w.mine(ashgrove, d)
			w.idle(ashgrove, lane+1-missing)
			w.mine(brindle, w.deliver(d.entry))
			w.idle(ashgrove, 1)
			w.expect(want...)
		}
	}
}

func TestAShorterBranchUndoesNoFinalityButDelaysWhatItReplaced(t *testing.T) {
	w := newWorld(t)
	final, replaced := w.send(ashgrove, bob, 25_001), w.send(ashgrove, bob, 25_002)
	w.mine(ashgrove, final)
	w.mine(ashgrove, replaced)
	w.idle(ashgrove, 2)
	w.branch[ashgrove] = w.branch[ashgrove][:1]
	w.mine(ashgrove, replaced) // one block in place of three
	w.mine(brindle, w.deliver(final.entry))
	if report := w.expect(); report.Mint.Count != 1 {
		t.Errorf("%d deposits are final, want the first alone", report.Mint.Count)
	}
	w.idle(ashgrove, 2)
	w.mine(brindle, w.deliver(replaced.entry))
	w.idle(ashgrove, 1)
	w.named(w.expect(Premature), Premature, replaced)
}

func TestNamesWhatATooDeepReorgTookAway(t *testing.T) {
	w := newWorld(t)
	gone, moved := w.send(ashgrove, bob, 100), w.send(ashgrove, bob, 200)
	w.mine(ashgrove, gone, moved)
	w.mine(ashgrove)
	w.mine(brindle, w.deliver(gone.entry, moved.entry))
	w.reorg(ashgrove, 2, []*tx{moved}, gone)
	w.mine(brindle, w.pause())
	w.mine(ashgrove, w.pause())
	report := w.expect(Vanished, Renumbered, SupplyAboveBacking)
	w.named(report, Vanished, gone)
	w.named(report, Renumbered, moved)
	if report.Stolen.Minted != 100 || !report.Paused || report.PauseAfter != 3 {
		t.Errorf("stolen %v, paused %t after %s", report.Stolen, report.Paused, report.PauseAfter)
	}
}

func TestACombinedPayoutMustBeExactlyTheSumOfItsEntries(t *testing.T) {
	for excess, want := range map[int64][]Kind{0: nil, -1: {Missing, UnexplainedTokens, SupplyAboveBacking}, 1: {Missing, UnexplainedTokens, SupplyAboveBacking}} {
		w := newWorld(t)
		first, second := w.finalize(brindle, bob, 100).entry, w.finalize(brindle, bob, 5).entry
		w.mine(ashgrove, w.tx(func(d *draft) {
			d.move(reserves[ashgrove], bob, first.amount+second.amount+excess)
			d.consume(first)
			d.consume(second)
		}))
		w.expect(want...)
	}
}

func TestACombinedPayoutHidesNoWrongPayment(t *testing.T) {
	for name, c := range map[string]struct {
		pay  func(d *draft, first, second entry)
		want []Kind
	}{
		"leaves an entry out": {func(d *draft, first, _ entry) { d.move(escrow, bob, first.amount) }, []Kind{Missing}},
		"goes to another": {func(d *draft, first, second entry) {
			d.move(escrow, alice, first.amount+second.amount)
		}, []Kind{Missing, UnexplainedTokens, SupplyAboveBacking}},
		"is made twice": {func(d *draft, first, second entry) {
			d.move(escrow, bob, first.amount+second.amount)
			d.move(escrow, bob, first.amount+second.amount)
		}, []Kind{UnexplainedTokens, SupplyAboveBacking}},
		"is made beside one of its parts": {func(d *draft, first, second entry) {
			d.move(escrow, bob, first.amount+second.amount)
			d.move(escrow, bob, second.amount)
		}, []Kind{UnexplainedTokens, SupplyAboveBacking}},
		"includes an entry that is also owed": {func(d *draft, first, second entry) {
			d.move(escrow, bob, first.amount+second.amount)
			d.park(second)
		}, []Kind{BrokenRule, Missing, UnexplainedTokens, SupplyAboveBacking}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			first, second := w.finalize(brindle, bob, 100).entry, w.finalize(brindle, bob, 5).entry
			w.mine(ashgrove, w.tx(func(d *draft) {
				c.pay(d, first, second)
				d.consume(first)
				d.consume(second)
			}))
			w.expect(c.want...)
		})
	}
}

func TestCatchesAnInboxThatBreaksItsRules(t *testing.T) {
	misreportsAMint := func(spoil func(*bindings.VaultDelivered)) func(*world, entry, entry) {
		return func(w *world, d, _ entry) {
			w.mine(brindle, w.tx(func(b *draft) {
				delivered := b.delivery(d)
				spoil(&delivered)
				b.move(common.Address{}, bob, d.amount)
				b.log(delivered)
			}))
		}
	}
	for name, play := range map[string]func(w *world, d, b entry){
		"skips a good recipient": func(w *world, d, _ entry) { w.mine(brindle, w.tx(func(b *draft) { b.skip(d); b.consume(d) })) },
		"parks a good recipient": func(w *world, _, b entry) {
			w.mine(ashgrove, w.tx(func(d *draft) { d.park(b); d.consume(b) }))
		},
		"mints after the deadline": func(w *world, d, _ entry) {
			w.now = w.now.Add(2 * time.Hour)
			w.mine(brindle, w.tx(func(b *draft) { b.move(common.Address{}, bob, d.amount); b.consume(d) }))
		},
		"logs under the wrong chunk":   misreportsAMint(func(e *bindings.VaultDelivered) { e.Chunk++ }),
		"marks a mint as not credited": misreportsAMint(func(e *bindings.VaultDelivered) { e.Uncredited = common.Big1 }),
		"delivers while paused":        func(w *world, d, _ entry) { w.mine(brindle, w.pause(), w.deliver(d)) },
		"mints twice in a block": func(w *world, d, _ entry) {
			next := w.finalize(ashgrove, bob, 5)
			w.mine(brindle, w.deliver(d), w.deliver(next.entry))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			play(w, w.finalize(ashgrove, bob, 100).entry, w.finalize(brindle, bob, 100).entry)
			w.expect(BrokenRule)
		})
	}
}

func TestOwedFundsAreNotBacking(t *testing.T) {
	w := newWorld(t)
	w.mine(ashgrove, w.deliver(w.finalize(brindle, blocked, 100).entry))
	if r := w.expect(); r.Burns.Ended != 1 || r.Burns.Owed != 1 || r.Reserve.Owed != 100 || r.Reserve.Backing != r.Reserve.Supply {
		t.Errorf("burns %+v, reserve %+v", r.Burns, r.Reserve)
	}
	w.mine(ashgrove, w.payDebt(0, 100))
	w.expect()
	w.mine(ashgrove, w.payDebt(0, 100))
	w.expect(UnexplainedTokens)
}

func TestAForgeryIsAViolationUntilThreeKeysAreStolen(t *testing.T) {
	w := newWorld(t)
	w.mine(brindle, w.deliver(forgery(deposit, 1, 100)))
	w.now = w.now.Add(time.Second)
	w.stealQuorum()
	w.expect(Forged, SupplyAboveBacking)

	w.scenario.Faults[0].At.Duration = 0
	w.expect()
	w.scenario.Faults[0].Target = w.scenario.Faults[0].Target[:2]
	w.expect(Forged, SupplyAboveBacking)
}

func TestStolenCountsSkipsAndDebts(t *testing.T) {
	w := newWorld(t)
	w.stealQuorum()
	expired, toBlocked := forgery(deposit, 2, 20), forgery(burn, 2, 3)
	expired.detail, toBlocked.recipient = 0, blocked
	minted := w.deliver(forgery(deposit, 1, 100), expired)
	w.mine(brindle, minted)
	w.idle(brindle, 1)
	w.mine(ashgrove, w.deliver(minted.entry, toBlocked))
	if r := w.expect(); r.Stolen.Minted != 120 || r.Stolen.Expired != 20 || r.Stolen.PaidOut != 23 || r.CapSpent.Mint != 100 || r.CapSpent.Payout != 23 || len(r.Tolerated) == 0 {
		t.Errorf("stolen %+v, caps spent %+v", r.Stolen, r.CapSpent)
	}
}

func TestCapsBindAThief(t *testing.T) {
	for name, c := range map[string]struct {
		gaps []time.Duration // between takings of 250,000
		want []Kind
	}{
		"waits for the bucket":        {[]time.Duration{10 * time.Second}, nil},
		"outruns the bucket":          {[]time.Duration{9 * time.Second}, []Kind{CapExceeded}},
		"a fifth a day later":         {[]time.Duration{time.Hour, time.Hour, time.Hour, 21 * time.Hour}, nil},
		"a fifth within any 24 hours": {[]time.Duration{time.Hour, time.Hour, time.Hour, 21*time.Hour - time.Second}, []Kind{CapExceeded}},
	} {
		for _, chain := range protocol.Sides {
			t.Run(name+" on "+chain.String(), func(t *testing.T) {
				w := newWorld(t)
				w.stealQuorum()
				for i, gap := range append([]time.Duration{time.Second}, c.gaps...) {
					w.now = w.now.Add(gap - time.Second)
					w.mine(chain, w.deliver(forgery([2]kind{burn, deposit}[chain], uint64(i+1), 250_000)))
				}
				w.expect(c.want...)
			})
		}
	}
}

func TestAnExpiredDepositSpendsOnlyTheBurstCap(t *testing.T) {
	for name, c := range map[string]struct {
		gap       time.Duration // between five forgeries of 250,000
		recipient common.Address
		deadline  uint64
		want      []Kind
	}{
		"expired, beyond the daily cap": {time.Minute, thief, 0, nil},
		"expired, beyond the bucket":    {10 * time.Second, thief, 0, []Kind{CapExceeded}},
		"refused, beyond the daily cap": {time.Minute, stuck, 1<<40 - 1, []Kind{CapExceeded}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.stealQuorum()
			for i := range uint64(5) {
				forged := forgery(deposit, i+1, 250_000)
				forged.recipient, forged.detail = c.recipient, c.deadline
				w.now = w.now.Add(c.gap)
				w.mine(brindle, w.deliver(forged))
			}
			if r := w.expect(c.want...); r.Stolen.Minted != 1_250_000 {
				t.Errorf("stolen %+v", r.Stolen)
			}
		})
	}
}

func TestTheBucketRefillsAtTheRateThatWasSet(t *testing.T) {
	for gap, want := range map[time.Duration][]Kind{20 * time.Second: nil, 19 * time.Second: {CapExceeded}} {
		w := newWorld(t)
		w.stealQuorum()
		w.mine(brindle, w.event("CapsSet", bindings.CapLimits{Daily: 1_000_000 * unit, Burst: 400_000 * unit, RefillSeconds: 80}))
		w.mine(brindle, w.deliver(forgery(deposit, 1, 250_000)))
		w.now = w.now.Add(gap - time.Second)
		w.mine(brindle, w.deliver(forgery(deposit, 2, 250_000)))
		w.expect(want...)
	}
}

func TestFollowsEveryEntryOfAFloodsLogs(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.Drained = new(true)
	w.scenario.Faults = []scenario.Fault{{Do: scenario.Flood, Target: []scenario.Target{"brindle"}, Count: 5}}
	w.expect(LoadNotOffered)

	burns := slices.Repeat([]entry{burnOf(scenario.Flooder, bob, 1)}, 5)
	w.mine(brindle, w.tx(func(d *draft) {
		d.move(scenario.Flooder, common.Address{}, 5*unit)
		d.queue(&burns[0], &burns[1], &burns[2], &burns[3], &burns[4])
	}))
	w.idle(brindle, 1)
	pay := func(payouts int, entries ...entry) *tx {
		return w.tx(func(d *draft) {
			for range payouts {
				d.move(escrow, bob, unit)
			}
			d.consume(entries...)
		})
	}
	w.mine(ashgrove, pay(2, burns[:2]...))
	w.expect(NotDrained)
	w.mine(ashgrove, pay(3, burns[2:]...))
	if r := w.expect(); *r.Brindle.Flood != (Flood{5, 5, 5, 1, 3}) || r.Release.Count != 0 {
		t.Errorf("the flood is %+v, and %d releases were timed", r.Brindle.Flood, r.Release.Count)
	}
	w.reorg(ashgrove, 1, []*tx{pay(2, burns[2:]...)})
	w.expect(Missing, NotDrained)
}

// A thief mints for itself and, to muddy the water, a real deposit under the wrong number.
func TestFollowsARepair(t *testing.T) {
	w := newWorld(t)
	w.scenario.Expect.Drained = new(true)
	due, early := w.finalize(ashgrove, bob, 100), w.finalize(ashgrove, bob, 200)
	w.stealQuorum()
	misnumbered, expired := early.entry, forgery(deposit, 2, 20)
	misnumbered.number, expired.detail = 1, 0
	theft := w.deliver(misnumbered, expired)
	w.mine(brindle, theft)
	w.mine(brindle, w.pause(), w.repair(0), w.event("Resumed", bindings.IControlsPause{}))
	void := func(e entry) *tx {
		return w.tx(func(d *draft) {
			event := d.delivery(e)
			event.Voided = common.Big1
			d.log(event)
		})
	}
	w.mine(brindle, w.deliver(due.entry))
	w.mine(brindle, void(early.entry))
	w.mine(ashgrove, void(theft.entry))
	if r := w.expect(); r.Deposits.Ended != 2 || r.Stolen.Minted != 20 || r.Stolen.PaidOut != 0 || r.Reserve.InFlight != 0 {
		t.Errorf("deposits %+v, stolen %+v, reserve %+v", r.Deposits, r.Stolen, r.Reserve)
	}

	w.scenario.Expect.Drained = nil
	wronged := w.finalize(ashgrove, bob, 300)
	w.mine(brindle, void(wronged.entry))
	w.named(w.expect(Missing), Missing, wronged)
}

// honestBridge delivers whatever is final, on whichever branches there are now.
type honestBridge struct {
	*world
	blocks  [2][][]*tx
	cursors [2][][lanes]uint64 // after each block
	mempool [2][]*tx
	users   map[*tx]bool
}

func (h *honestBridge) step(chain protocol.Side) {
	var cursor [lanes]uint64
	if height := len(h.cursors[chain]); height > 0 {
		cursor = h.cursors[chain][height-1]
	}
	txs, source := h.mempool[chain], h.blocks[chain.Other()]
	for height, block := range source {
		for _, t := range block {
			// One entry a block on Brindle, where a delivery has room to remember one refund.
			e, full := t.entry, chain == brindle && len(txs) > len(h.mempool[chain])
			if e.kind != 0 && !full && len(source)-height >= e.lane+2 && e.number == cursor[e.lane]+1 {
				cursor[e.lane]++
				txs = append(txs, h.deliver(e))
			}
		}
	}
	h.mine(chain, txs...)
	h.blocks[chain], h.cursors[chain], h.mempool[chain] = append(h.blocks[chain], txs), append(h.cursors[chain], cursor), nil
}

func (h *honestBridge) orphanHead(chain protocol.Side, random *rand.Rand) {
	last := len(h.blocks[chain]) - 1
	var dropped []common.Hash
	for _, t := range slices.Backward(h.blocks[chain][last]) {
		if h.users[t] && random.IntN(3) == 0 {
			dropped = append(dropped, t.hash)
		} else if h.users[t] {
			h.mempool[chain] = append(h.mempool[chain], t)
		}
	}
	h.branch[chain], h.blocks[chain], h.cursors[chain] = h.branch[chain][:last], h.blocks[chain][:last], h.cursors[chain][:last]
	h.step(chain)
	h.published[chain][len(h.published[chain])-1].Dropped = dropped
}

func TestIsSilentOnHonestHistoriesWithReorgs(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := &honestBridge{world: newWorld(t), users: map[*tx]bool{}}
		h.scenario.Expect = scenario.Expect{Drained: new(true), Paused: new(false)}
		for round := range 300 {
			chain := protocol.Side(round % 2)
			for round < 200 && random.IntN(5) < 2 {
				to := []common.Address{bob, bob, [2]common.Address{stuck, blocked}[chain]}[random.IntN(3)]
				sent := h.send(chain, to, []int64{10, 10, 2_000, 25_001}[random.IntN(4)])
				h.users[sent], h.mempool[chain] = true, append(h.mempool[chain], sent)
			}
			if h.step(chain); random.IntN(3) == 0 {
				h.orphanHead(chain, random)
			}
		}
		r := h.expect()
		for _, c := range []Counts{r.Deposits, r.Burns} {
			if c.Dropped == 0 || c.Ended+c.Dropped != c.Scheduled {
				t.Errorf("seed %d: %+v", seed, c)
			}
		}
		if r.Refund.Count == 0 || r.Burns.Owed == 0 || r.Reserve.InFlight != 0 || r.Reserve.Supply != r.Reserve.Backing || !h.checker()[0].Progress().Ended() {
			t.Errorf("seed %d: %d refunds, %d owed, reserve %+v", seed, r.Refund.Count, r.Burns.Owed, r.Reserve)
		}
	}
}
