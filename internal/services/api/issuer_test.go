package api

import (
	"strings"
	"testing"

	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

func TestAQuoteSaysWhatTheIssuerOfBrindlesTokenHasStopped(t *testing.T) {
	t.Parallel()
	fiat := audittest.NewFiat(t, alice)
	fiat.Brindle.Pass(1)
	r := newReplica(t, fiat.World)
	expect := func(query string, fits bool, cause string) {
		t.Helper()
		r.index()
		if q := fetch[Quote](r, "/v1/quote?"+query); q.Fits != fits || (q.Reason == "token") != (cause != "") || !strings.Contains(q.Explanation, cause) {
			t.Errorf("%s should fit (%t) and name %q: %+v", query, fits, cause, q)
		}
	}
	for _, stop := range fiat.Stops() {
		stop.Begin()
		expect("direction=deposits&amount=5", false, stop.Cause)
		expect("direction=payouts&amount=5", false, stop.Cause)
		stop.Lift()
	}
	fiat.Allow(0)
	expect("direction=deposits&amount=5", false, "mint only 0 more")
	expect("direction=payouts&amount=5", true, "")
	fiat.Allow(5 * protocol.Unit)
	expect("direction=deposits&amount=5", true, "")
	expect("direction=deposits&amount=6", false, "")
}
