package monitor_test

import (
	"testing"
	"time"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/protocol"
)

// withOneDeposit returns a world whose only transfer is in Ashgrove's newest block.
func withOneDeposit(t *testing.T, amount protocol.Amount) *world {
	t.Parallel()
	w := deployed(t)
	w.quiet = true
	w.restart()
	w.run(time.Minute)
	w.call(ashgrove, user, w.ends[ashgrove].Bridge, vault.PackDeposit(bindings.IVaultDeposit{Recipient: user, Amount: wide(amount)}))
	w.nextBlock(ashgrove)
	return w
}

func (w *world) wantMinted(lane int) {
	w.Helper()
	if w.status(brindle).Cursors[lane].Count != 1 {
		w.Fatal("the deposit was not minted")
	}
}

func TestAReorgThatIsShallowerThanTheLaneWaitsPausesNothing(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			w := withOneDeposit(t, 100_000*unit)
			w.run(31*12*time.Second + 3*time.Second)
			w.wantMinted(2)
			interrupt(w, func() {
				l := w.ledgers[ashgrove]
				l.Rewind(l.Tip().Number - 12)
				w.run(24 * time.Second)
			})
			w.run(3 * time.Minute)
			w.wantRunning()
		})
	}
}

// afterALostFastBranch returns a world whose deposit was minted on a branch, now gone, with blocks faster than min_block_time.
func afterALostFastBranch(t *testing.T) *world {
	w := withOneDeposit(t, 500*unit)
	l := w.ledgers[ashgrove]
	w.run(3 * 12 * time.Second)
	for range 4 {
		w.run(time.Second)
		w.mine(ashgrove)
	}
	w.relay(brindle, confirmations[ashgrove])
	w.run(2 * time.Second)
	w.wantMinted(0)
	l.Rewind(l.Tip().Number - 4)
	return w
}

func TestARestartDoesNotForgetHowFastBlocksHaveCome(t *testing.T) {
	w := afterALostFastBranch(t)
	w.restart()
	w.run(2 * time.Minute)
	w.wantRunning()
}

// What is left of the ledgers is what three keys leave by minting early, and an untrue min_block_time says that they have.
func TestAnEmptyDiskAfterALostFastBranchPausesOnlyUnderAnUntrueMinBlockTime(t *testing.T) {
	t.Parallel()
	for _, minBlockTime := range []time.Duration{12 * time.Second, time.Second} {
		t.Run(minBlockTime.String(), func(t *testing.T) {
			w := afterALostFastBranch(t)
			w.config.Ashgrove.MinBlockTime.Duration = minBlockTime
			w.wipe()
			if w.run(2 * time.Minute); w.status(brindle).Paused != (minBlockTime > time.Second) {
				t.Errorf("the findings are %v", w.findings())
			}
		})
	}
}
