package client

import (
	"errors"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/audit/audittest"
	"trestle.example/trestle/internal/must"
	"trestle.example/trestle/protocol"
)

func TestADepositThatWouldExpireUnderALateTagIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		lag     time.Duration
		order   Order
		refused bool
	}{
		"the tag is within its allowance":      {lag: protocol.TagAllowance},
		"the lifetime covers the rest":         {lag: protocol.TagAllowance + 30*time.Minute},
		"the tag is later than that":           {lag: protocol.TagAllowance + time.Hour, refused: true},
		"the order has a longer lifetime":      {lag: protocol.TagAllowance + time.Hour, order: Order{Lifetime: 2 * time.Hour}},
		"the sender chose to ignore the queue": {lag: protocol.TagAllowance + time.Hour, order: Order{IgnoreQueue: true}},
	} {
		t.Run(name, func(t *testing.T) {
			w := audittest.NewTagged(t, sender)
			w.Ashgrove.Finalized = w.Ashgrove.Tip().Number
			w.Ashgrove.MinePending(w.Ashgrove.Tip().Time + uint64(c.lag/time.Second))
			s := snapshot{
				route:  audittest.Deployment.Route(protocol.Deposits),
				source: &endpoint{Bridge: w.End(protocol.Ashgrove)}, sourceHead: w.Ashgrove.Tip().Header, outbox: w.Status(protocol.Ashgrove),
				destination: &endpoint{Bridge: w.End(protocol.Brindle), contract: audittest.Deployment.Brindle.Bridge},
				head:        w.Brindle.Tip().Header, inbox: w.Status(protocol.Brindle),
			}
			s.sourceRule = must.Get(s.source.Finality(t.Context(), s.outbox, s.sourceHead.Number))

			c.order.Amount = protocol.Unit
			err := s.checkQueue(t.Context(), []Order{c.order})
			if isRefusal := errors.Is(err, ErrRefused) && strings.Contains(err.Error(), "Late finality"); isRefusal != c.refused || (err != nil) != c.refused {
				t.Errorf("the check gave %v", err)
			}
		})
	}
}
