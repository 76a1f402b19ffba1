package following

import (
	"testing"

	"trestle.example/trestle/internal/engine/enginetest"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAWindDownsPayoutsAddUpToWhatArrived(t *testing.T) {
	w := audittest.New(t, enginetest.Sender)
	end := w.Deployment.Ashgrove
	w.WindDown()
	w.Ashgrove.Pass(1)
	w.Ashgrove.SetBalance(end.Token, end.Custodian, uint64(must.Get(inMemory(w).Balance(t.Context(), end.Custodian)).Ashgrove.Tokens/3*2))
	w.ShareLoss()
	w.Resume()
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, enginetest.Dollar)
	w.Send(protocol.Payouts, enginetest.Sender, enginetest.Creditor, enginetest.Dollar)
	w.Relay()

	said := *statusOf(t, w, protocol.Payouts, 1).PaidOut + *statusOf(t, w, protocol.Payouts, 2).PaidOut
	if arrived := must.Get(inMemory(w).Balance(t.Context(), enginetest.Creditor)).Ashgrove.Tokens; arrived != said {
		t.Errorf("%s arrived, and the two paid out %s", arrived, said)
	}
}
