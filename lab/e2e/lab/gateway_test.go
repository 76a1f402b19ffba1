package lab

import (
	"testing"

	"trestle.example/trestle/internal/testrig/tooltest"
	"trestle.example/trestle/lab/postgres"
)

func TestEachPaymentEndsOnceWhileTheGatewayAndItsDatabaseFail(t *testing.T) {
	t.Parallel()
	_, err := postgres.Find()
	tooltest.Require(t, "PostgreSQL", err)
	r := play(t, "testdata/gateway.toml", "--light")
	r.mustHaveCarriedTransfers(t)
	p := r.Payments
	if p.Ended != p.Scheduled || p.Settled != p.Scheduled || min(p.Retried, p.Failed, p.Refills, p.InstantCount) == 0 {
		t.Errorf("payments: %+v", p)
	}
	if used := r.Processes["gateway-db"]; used.CPUSeconds == 0 || used.DiskMiB == 0 || len(used.Series) < 2 {
		t.Errorf("the database's usage is %+v", used)
	}
}
