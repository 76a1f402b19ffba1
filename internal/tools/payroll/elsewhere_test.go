package payroll

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"trestle.example/trestle/client"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/testrig/knownbug"
)

func TestARowThatWaitsInAnotherMachinesGatewayIsPaidOnce(t *testing.T) {
	for name, wasTakenOver := range map[string]bool{"of an unknown payer": false, "that has taken it back": true} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, func(o *office) {
				const row = "ANA,5,a\n"
				theirs := o.Options
				if wasTakenOver {
					o.takeOver(gatewaytest.Treasury)
					o.takeOver(clerk)
					must.NoError(o.t, must.Get(o.plan(row)).begin(o.ctx)) // The run is killed before it sends.
				}
				own, release := o.Options, o.hold()
				o.Options = theirs
				o.moveToAnotherFolder()
				o.Archive = o.t.TempDir()
				o.useGateway(1_000)
				o.interrupt(row)

				o.Options = own
				if run, err := o.plan(row); !errors.Is(err, client.ErrRefused) {
					must.NoError(o.t, err)
					must.NoError(o.t, run.Pay(o.ctx))
				}
				release()
				time.Sleep(3 * gatewaytest.AshgroveBlockTime)
				var found error
				if count := len(o.Outbox(o.Payer.Direction)); count != 1 {
					found = fmt.Errorf("the row was paid %d times", count)
				}
				knownbug.Expect(o.t, "wallet-1b", "paid 2 times", found)
			})
		})
	}
}

func TestAStoppedRunThatTookOverFromAGatewayCarriesOn(t *testing.T) {
	inOffice(t, func(o *office) {
		o.useGateway(1_000)
		o.hold()
		o.interrupt("ANA,5,a\n")
		o.cancelInGateway("a")
		o.pay("ANA,5,a\n", Failed)
		o.copyToAnotherFolder()
		o.Archive = o.t.TempDir()
		o.takeOver(clerk)
		must.NoError(o.t, must.Get(o.plan("ANA,5,a\n")).begin(o.ctx)) // This replaces the results that show the cancellation.
		o.pay("ANA,5,a\n")
		o.expectSent(1)
	})
}
