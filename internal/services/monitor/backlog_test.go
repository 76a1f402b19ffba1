package monitor_test

import (
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

func TestAFalseBacklogRaisesAnAlert(t *testing.T) {
	w, issue := startWithIssuer(t, protocol.NoTag)
	w.idle, w.quiet = true, true
	issue("configureMinter", w.ends[brindle].Custodian, wide(0))
	note := func(beyond uint64) {
		d := evmtest.Delivery{Checkpoint: w.status(ashgrove).Sent()}
		d.Checkpoint[0].Count += beyond
		d.Sign(w.route(ashgrove), w.status(brindle).Epoch, quorum...)
		w.call(brindle, robber, w.inService(brindle), bridge.PackNoteBacklog(0, bridge.Attestation{Checkpoint: d.Checkpoint, Signatures: d.Signatures}))
		w.run(90 * time.Second)
	}
	note(0)
	w.wantCalm()
	note(1 << 40)
	w.wantAlert(monitor.Suspicious, brindle)
	w.wantRunning()
}
