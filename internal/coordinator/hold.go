package coordinator

import (
	"time"

	"trestle.example/trestle/protocol"
)

// hold is an experiment: fewer and cheaper batches on Ashgrove. It is off unless set at link time:
//
//	-ldflags "-X trestle.example/trestle/internal/coordinator.hold=block"
var hold string

const (
	ashgroveBlockTime = 12 * time.Second
	sendingLead       = 1500 * time.Millisecond
)

// holdsBack keeps payouts until just before the next block is due ("block"), or every fifth ("minute").
func (c *Courier) holdsBack(now time.Time) bool {
	if hold == "" || c.options.Route.Direction != protocol.Payouts {
		return false
	}
	due := time.Unix(int64(c.head.Time), 0).Add(ashgroveBlockTime)
	return now.Before(due.Add(-sendingLead)) || len(c.inFlight) > 0 || (hold == "minute" && c.head.Number%5 != 0)
}
