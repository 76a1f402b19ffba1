package coordinator

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/protocol"
)

// Nearly empty blocks take no batch for ten minutes, as an OP Stack sequencer's do while its batcher is behind. The going tip is 1 gwei.
func TestAThrottleCostsABoundedTipThatEndsWithIt(t *testing.T) {
	inBothDirections(t, func(w *traffic) {
		w.perSecond, w.throttle = 5, 100
		leader, _ := w.join(0, nil), w.join(0, nil)
		w.run(10*time.Minute, nil)
		for _, tx := range w.mempool {
			if tx.GasTipCap().Int64() > 50*params.GWei {
				w.Errorf("a batch offers %s wei", tx.GasTipCap())
			}
		}
		if !leader.wasLeftOut {
			w.Error("it does not say why it waits")
		}
		w.throttle = 1 << 20
		w.run(2*time.Minute, w.isCurrent)
		w.run(w.blockTime, nil)
		w.highestTip = 0
		if w.run(time.Minute, nil); !w.isCurrent() || w.highestTip > params.GWei*3/2 {
			w.Errorf("afterwards transfers are late, or still tip %d wei", w.highestTip)
		}
	})
}

func TestBatchesShrinkToPassAThrottle(t *testing.T) {
	t.Parallel()
	w := newTraffic(t, protocol.Deposits)
	w.perSecond, w.throttle = 0, 12_000
	w.arrive(2_000)
	w.join(0, nil)
	if w.run(5*time.Minute, w.isCurrent); !w.isCurrent() || w.highestTip > 50*params.GWei {
		t.Errorf("%d of 2,000 have arrived, at up to %d wei", w.destination.Status.Consumed().Total(), w.highestTip)
	}
}
