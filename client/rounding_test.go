package client

import (
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAWindDownsPayoutsAddUpToWhatArrived(t *testing.T) {
	w := audittest.New(t, sender)
	end := w.Deployment.Ashgrove
	w.WindDown()
	w.Ashgrove.Pass(1)
	w.Ashgrove.SetBalance(end.Token, end.Custodian, uint64(must.Get(inMemory(w).Balance(t.Context(), end.Custodian)).Ashgrove.Tokens/3*2))
	w.ShareLoss()
	w.Resume()
	w.Send(protocol.Payouts, sender, creditor, dollar)
	w.Send(protocol.Payouts, sender, creditor, dollar)
	w.Relay()

	said := *statusOf(t, w, protocol.Payouts, 1).PaidOut + *statusOf(t, w, protocol.Payouts, 2).PaidOut
	if arrived := must.Get(inMemory(w).Balance(t.Context(), creditor)).Ashgrove.Tokens; arrived != said {
		t.Errorf("%s arrived, and the two paid out %s", arrived, said)
	}
}
