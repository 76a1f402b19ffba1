package dispatch

import (
	"testing"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestALastLedgerThatIsUnreadOrBehindErasesNoEnd(t *testing.T) {
	source, other := payments.Tx{Block: 1}, payments.Tx{Block: 9}
	leg := payments.SecondLeg{Transfer: transfer.ID{Direction: protocol.Deposits, Number: 1}, Source: payments.Tx{Block: 2}}
	end := payments.Progress{Status: payments.Succeeded, Source: source, SecondLeg: leg, Destination: payments.Tx{Block: 3}}
	unread := payments.Reason{Code: string(transfer.ForRoute)}
	for name, c := range map[string]struct {
		now    payments.Progress
		stands bool
	}{
		"unchanged":                {end, true},
		"unread":                   {payments.Progress{Status: payments.Sent, Reason: unread, Source: source}, true},
		"behind":                   {payments.Progress{Status: payments.Sent, Source: source, SecondLeg: leg}, true},
		"unread, and moved":        {payments.Progress{Status: payments.Sent, Reason: unread, Source: other}, false},
		"no longer forwarded":      {payments.Progress{Status: payments.Sent, Source: source}, false},
		"forwarded in other block": {payments.Progress{Status: payments.Sent, Source: source, SecondLeg: payments.SecondLeg{Transfer: leg.Transfer, Source: other}}, false},
	} {
		if keepsEnd(&c.now, &end) != c.stands {
			t.Errorf("%s: the end was to stand: %t", name, c.stands)
		}
	}
}
