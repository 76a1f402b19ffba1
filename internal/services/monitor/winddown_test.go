package monitor_test

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// startWindDown repairs a forged mint that nobody pays for, and winds both ends down. Deposits, burns and debts are waiting.
func startWindDown(t *testing.T) *world {
	w := start(t)
	w.run(2 * time.Second)
	w.forge(brindle, 1, w.loot(brindle, 250_000*unit))
	w.wantPaused(30*time.Second, forged...)
	w.cure(brindle)
	for _, side := range protocol.Sides {
		w.timelocked(side, w.ends[side].Bridge, vault.PackWindDown())
	}
	w.wantAlert(monitor.Unrepaired, ashgrove)
	return w
}

func (w *world) shareLoss(total *big.Int) {
	escrow := w.ends[ashgrove].Custodian
	w.timelocked(ashgrove, escrow, bridge.Escrow.PackShareLoss(total, w.endorse(ashgrove, escrow, bridge.Escrow.PackClaimsDigest(total))))
	if ratio := w.books(ashgrove).Ratio; ratio.Claims.Cmp(total) != 0 || ratio.Assets.Cmp(total) >= 0 {
		w.Fatalf("the ratio is %+v", ratio)
	}
}

// runBesideASlowNode has a node fall behind by two thirds of a duration. It never stands still for max_head_age.
func (w *world) runBesideASlowNode(side protocol.Side, duration time.Duration) {
	for range duration / (3 * time.Second) {
		w.nodes[side].Lag += 2 * time.Second
		w.run(3 * time.Second)
	}
}

func TestAWindDownPausesNothing(t *testing.T) {
	t.Parallel()
	for name, lag := range map[string]func(*world){
		"current nodes":             func(*world) {},
		"Ashgrove's node stops":     func(w *world) { w.nodes[ashgrove].Lag = 3 * time.Minute },
		"Brindle's node stops":      func(w *world) { w.allowAStuckNode(); w.nodes[brindle].Lag = 3 * time.Minute },
		"Brindle's node is delayed": func(w *world) { w.allowAStuckNode(); w.runBesideASlowNode(brindle, 270*time.Second) },
	} {
		for _, first := range protocol.Sides {
			t.Run(fmt.Sprint(first, " first, ", name), func(t *testing.T) {
				w := startWindDown(t)
				lag(w)
				w.shareLoss(w.claims())
				before := w.status(brindle)
				w.resumeAsItIs(first, w.wipe)
				w.call(brindle, robber, w.ends[brindle].Bridge, minter.PackBurn(bindings.IMinterBurn{Recipient: blocked, Amount: wide(250_000 * unit), ChainId: common.Big1}))
				w.run(time.Minute)
				w.ledgers[ashgrove].Reorg(3, false)
				w.call(ashgrove, admin, w.ends[ashgrove].Token, dollar.PackUnBlacklist(blocked))
				w.asAdmin(ashgrove, vault.PackPayDebt(blocked))
				w.run(8 * time.Minute)
				w.nodes[ashgrove].Lag, w.nodes[brindle].Lag = 0, 0
				w.run(4 * time.Minute)
				if w.wantCalm(); w.found[judge.Shortfall] || len(w.suspicions) > 0 {
					t.Errorf("it found %v, and suspected %+v", w.found, w.suspicions)
				}
				if sent := w.status(ashgrove).Sent(); before.Consumed() == sent || w.status(brindle).Consumed() != sent || w.books(ashgrove).Owed.Sign() != 0 {
					t.Error("no deposit was refunded, or the debts were not paid")
				}
			})
		}
	}
}

func TestATheftDuringAWindDownIsPaused(t *testing.T) {
	t.Parallel()
	for name, steal := range map[string]func(*world){
		"a forged payout":  func(w *world) { w.forge(ashgrove, 1, w.loot(ashgrove, 900*unit)) },
		"a forged deposit": func(w *world) { w.forge(brindle, 1, w.loot(brindle, 900*unit)) },
		"a drain":          func(w *world) { w.lose(ashgrove, 1) },
		"a covered drain":  func(w *world) { w.gift(unit); w.nextBlock(ashgrove); w.lose(ashgrove, 1) },
		"a mint":           func(w *world) { w.lose(brindle, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			w := startWindDown(t)
			w.shareLoss(w.claims())
			w.resumeAsItIs(brindle, func() {})
			w.wantCalm()
			steal(w)
			w.wantPaused(25*time.Second, judge.Forgery, judge.Premature, judge.Unexplained)
		})
	}
}

func TestALossThatIsSharedAmongTooFewClaimsIsPausedUntilItIsSharedAgain(t *testing.T) {
	w := startWindDown(t)
	w.shareLoss(new(big.Int).Sub(w.claims(), big.NewInt(2)))
	w.wantAlert(monitor.Unrepaired, ashgrove)
	w.asAdmin(ashgrove, w.resumption(ashgrove))
	w.idle = true
	w.wantPaused(12*time.Second, judge.Shortfall)
	w.shareLoss(w.claims())
	w.idle = false
	w.resumeAsItIs(brindle, func() {})
	w.wantCalm()
}
