package gatewaysim

import (
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

// reorgTooDeeply undoes final blocks of one ledger. The signers stop, the monitor pauses both ledgers, and the admin runs the
// real repair's plan, and resumes.
func (w *world) reorgTooDeeply() {
	w.sleep(15, 40)
	l := w.anyLedger()
	since := time.Now().Add(-w.seconds(5, 30))
	depth := int(w.depths[0])
	for blocks := l.canonical(); int64(blocks[len(blocks)-depth-1].Time) > max(since.Unix(), w.start.Unix()); {
		depth++
	}
	w.isUndermined, w.haveSignersStopped = true, true
	w.reached("too deep a reorg of " + l.Title())
	l.reorg(depth, pick(w, 0, 0.5, 1, 1))

	w.sleep(1, 6)
	for _, l := range w.ledgers {
		l.submit(audittest.Admin, l.contract.End.Bridge, bridge.Endpoint.PackPause())
	}
	w.sleep(10, 30)
	w.govern("repairs", w.bridge.Repair)
	w.sleep(1, 15)
	w.govern("resumes", w.bridge.Resume)
	w.haveSignersStopped = false
}

// govern has the admin make some calls. Each takes a second of the bridge's own clock, so the ledgers stand still for that long.
func (w *world) govern(what string, calls func()) {
	w.logf("the admin %s", what)
	w.bridge.Brindle.Wait(uint64(time.Since(w.bridge.Fresh()[0].Now()).Seconds()))
	calls()
	for _, l := range w.ledgers {
		l.adopt()
	}
	w.judgeLedgers()
	time.Sleep(time.Until(w.bridge.Fresh()[0].Now()))
}

// repairMark is what an order must name to be valid since the last repair.
func (l *ledger) repairMark() common.Hash {
	call := ethereum.CallMsg{To: &l.contract.End.Bridge, Data: bridge.Endpoint.PackRepairMark()}
	return common.BytesToHash(must.Get(l.chain.Call(l.head().Header, l.head().State, call)))
}
