package treasury

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

const (
	// A payroll looks for other payers just before it offers a row. Its look stands for this long.
	payrollLookLasts = 10 * time.Second
	// payrollLookLag is how much older than its row that look may be.
	payrollLookLag = time.Minute
	// searchTimeout leaves most of a step to the other payments.
	searchTimeout = 10 * time.Second
)

var forSearch = payments.Reason{
	Code:    string(client.Unreadable),
	Message: "It is a payroll's row, and the nodes do not show whether another account has paid it while it waited. The gateway's log says why.",
}

// paidElsewhere returns, by their places, the verdicts on those payable rows of payrolls that another account may have paid while they waited.
//
// SECURITY: references are per payer, and no ledger shows this queue. So whoever runs the file on another machine takes its rows for unpaid.
func (c *carrier) paidElsewhere(ctx context.Context, queued []store.Payment, checked []client.Verdict) map[int]store.Verdict {
	places, since := map[common.Hash]int{}, time.Now()
	for i := range queued {
		p := &queued[i]
		if checked[i].Err != nil || p.Request.LedgerReference == "" || time.Since(p.Created) < payrollLookLasts || !strings.HasPrefix(p.Key, p.Request.PayrollKey()) {
			continue
		}
		if places[client.Text(p.Request.LedgerReference).Ref()] = i; p.Created.Before(since) {
			since = p.Created
		}
	}
	if len(places) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	verdicts := map[int]store.Verdict{}
	for _, direction := range protocol.Directions {
		found, err := c.config.Client.SentSince(ctx, direction, since.Add(-payrollLookLag), func(ref common.Hash, paid client.Payment) bool {
			i, isRow := places[ref]
			return isRow && paid.To == queued[i].Request.Recipient && paid.Amount == queued[i].Request.Amount
		})
		if err != nil {
			c.config.Log.Warn("cannot search for other payers of a payroll's rows; they wait", "rows", len(places), "error", err)
			for _, i := range places {
				verdicts[i] = store.Verdict{Seq: queued[i].Seq, Reason: forSearch, Until: deferral(&queued[i])}
			}
			return verdicts
		}
		for _, sent := range found {
			i := places[sent.Ref]
			message := fmt.Sprintf("%s has made the same payment in transaction %s. Run the payroll again with --earlier-payer %[1]s", sent.From, sent.Tx)
			verdicts[i] = store.Verdict{Seq: queued[i].Seq, Reason: payments.Reason{Code: payments.PaidElsewhere, Message: message}}
			if sent.From == c.config.Key.Address() && direction == c.side.Outbound() { // The next check finds it by its reference.
				verdicts[i] = store.Verdict{Seq: queued[i].Seq, Reason: forChain, Until: deferral(&queued[i])}
			}
		}
	}
	return verdicts
}
