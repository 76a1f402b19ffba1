package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/internal/tools/payroll"
	"trestle.example/trestle/protocol"
)

// eachWithReference is a payroll.Index. It keeps to the replicas' rate limit.
func (r replicas) eachWithReference(ctx context.Context, ref common.Hash, visit func(payroll.Payer, common.Address, protocol.Amount)) error {
	const mostWaits = 60
	query := url.Values{"ref": {ref.Hex()}, "limit": {"100"}}
	for waits := 0; ; {
		var page api.TransferPage
		err := r.getJSON(ctx, "/v1/transfers", query, &page)
		if _, isBusy := errors.AsType[busyError](err); isBusy && waits < mostWaits && service.Sleep(ctx, time.Second) {
			waits++
			continue
		} else if err != nil {
			return fmt.Errorf("ask the API: %w", err)
		}
		for _, t := range page.Transfers {
			visit(payroll.Payer{Address: t.Sender, Direction: t.Direction}, t.Recipient, t.Amount)
		}
		if page.Next != "" {
			query.Set("cursor", page.Next)
		} else if page.PrunedBefore.IsZero() {
			return nil
		} else {
			return fmt.Errorf("the API no longer has the transfers that ended before %s", page.PrunedBefore.Format(time.RFC3339))
		}
	}
}
