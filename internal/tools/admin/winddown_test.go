package admin

import (
	"strings"
	"testing"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func (w *world) sign(statement Statement) (endorsements []protocol.Signature) {
	for _, key := range audittest.Signers {
		endorsements = append(endorsements, must.Get(statement.Sign(key)))
	}
	return endorsements
}

func (w *world) obstacle(task Task, why string) {
	w.t.Helper()
	if got := must.Get(task(w.t.Context())).Obstacle; got == nil || !strings.Contains(got.Error(), why) {
		w.t.Errorf("want an obstacle that says %q, got %v", why, got)
	}
}

// shareLoss is the runbook from the claims on.
func (w *world) shareLoss(total protocol.Amount) {
	w.t.Helper()
	w.refuses(Resume(w.bridge, w.ends[1:], true), "not resuming")
	w.refuses(ShareLoss(w.bridge, total, nil), "too early")
	w.finality()
	claims := must.Get(ReadClaims(w.t.Context(), w.bridge))
	endorsements := w.sign(must.Get(claims.Statement(total)))
	for _, wrong := range []protocol.Amount{total - 1, total + 1} {
		if _, err := claims.Statement(wrong); err == nil {
			w.t.Errorf("a signer endorses %s for %s", wrong, total)
		}
		w.refuses(ShareLoss(w.bridge, wrong, endorsements), "and not")
	}
	w.refuses(ShareLoss(w.bridge, total, endorsements[1:]), "the endorsements of 2")
	w.carryOut(theAdmin, ShareLoss(w.bridge, total, endorsements))
	w.send(w.planResume()...)
}

func TestAWindDownFollowsAFinalRepairAndSharesEachLoss(t *testing.T) {
	w := newDeepWorld(t)
	windDown, repair := WindDown(w.bridge), Repair{Bridge: w.bridge, NoRefill: true}.Task()
	w.refuses(windDown, "not paused")
	w.forgeMint(newcomer, remittance)
	w.take((audittest.Opening - remittance) / 2)
	w.OnBoth(endpoint.PackPause())
	w.finality()
	w.obstacle(Repair{Bridge: w.bridge}.Task(), "first send")
	if printed := w.calldata(windDown, Options{}); len(printed) != 2 {
		t.Errorf("before the repair, a multisig is given %d transactions, and not just the two that schedule", len(printed))
	}
	w.schedule(theAdmin, windDown)
	w.obstacle(windDown, "needs a repair")
	w.carryOut(theAdmin, repair)
	w.obstacle(windDown, "too early")
	w.finality()
	w.send(w.plan(windDown)...)

	w.shareLoss(audittest.Opening + remittance)
	w.Send(protocol.Payouts, remitter, relative, remittance)
	w.Relay()
	w.take(audittest.Opening / 4)
	w.OnBoth(endpoint.PackPause())
	w.shareLoss(audittest.Opening)
	w.Send(protocol.Payouts, remitter, relative, remittance)
	if w.Relay(); w.received(protocol.Payouts) != remittance/2+remittance/4 || !w.Audit().Sound {
		t.Errorf("two burns of %s were paid %s, and the audit says:\n%s", remittance, w.received(protocol.Payouts), w.Audit())
	}
}
