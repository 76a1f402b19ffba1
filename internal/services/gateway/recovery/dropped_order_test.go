package recovery_test

import (
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/tools/audit/audittest"
)

func TestALostOrderThatARepairLetStandDoesNotFail(t *testing.T) {
	inWorld(t, func(w world) {
		dropped, p := w.orders(1, time.Minute)[:1], w.StartSponsor(w.T, w.TempDir(), nil)
		p.Accept(dropped...)
		block := p.Await(payments.Succeeded, "", dropped...).Source.Block
		p.Kill()
		var resumedAt uint64
		w.With(func(a *audittest.World) {
			a.Ashgrove.Reorg(int(a.Ashgrove.Tip().Number-block+1), false)
			a.Repair()
			a.Resume()
			resumedAt = max(a.Ashgrove.Tip().Time, a.Brindle.Tip().Time)
		})
		w.Sleep(time.Until(time.Unix(int64(resumedAt), 0)) + time.Minute)
		p = w.StartSponsor(w.T, w.recovered(w.TempDir()), nil)
		p.Accept(dropped...)
		p.SettleAsPaid(dropped[0])
		p.ExpectHolds(shop, 0, dollar)
	})
}
