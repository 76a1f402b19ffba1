package admin

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

func TestOnlyAnAccountThatHasHadARoleCountsAsRemoved(t *testing.T) {
	w := newWorld(t, audittest.New(t))
	old, fresh := []common.Address{evmtest.Key(0).Address()}, []common.Address{newcomer}
	w.refuses(Rotate(w.ends, Rotation{Remove: fresh}), "is not a signer")
	w.refuses(Rotate(w.ends, Rotation{Remove: fresh, Add: old}), "is not a signer")
	w.refuses(SetMonitors(w.ends, fresh, false), "is not a monitor")

	w.carryOut(theAdmin, SetMonitors(w.ends[1:], fresh, true))
	w.carryOut(theAdmin, SetMonitors(w.ends, fresh, false))
	w.carryOut(theAdmin, Rotate(w.ends, Rotation{Remove: old, Add: fresh}))
	for _, again := range []Task{SetMonitors(w.ends, fresh, false), Rotate(w.ends, Rotation{Remove: old, Add: fresh})} {
		if left := w.plan(again); len(left) > 0 {
			t.Errorf("a later run wants to %s", left[0].Summary)
		}
	}
}
