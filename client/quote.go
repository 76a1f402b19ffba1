package client

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// Quote gives the conditions that would apply to a transfer of some amount if it were sent now.
type Quote struct {
	Lane int `json:"lane"`
	// The transfer must wait for this many Confirmations on the source, and then for this many Signatures.
	Confirmations uint64 `json:"confirmations"`
	Signatures    uint64 `json:"signatures"`
	// FinalityTag, if set, is what the transfer really waits for. Confirmations is then how far that tag is behind now.
	FinalityTag protocol.FinalityTag `json:"finality_tag,omitempty"`
	// Paused means that either contract is paused, and Send would refuse.
	Paused bool `json:"paused"`
	// Closed means that the bridge takes no transfers, because it has a Successor or is itself one that has not opened yet.
	Closed    bool           `json:"closed"`
	Successor common.Address `json:"successor,omitzero"`
	// Room is what the destination's caps would let this lane deliver now, and Ahead is the value already
	// in flight in the lane. If Ahead and the amount do not fit in Room together, the transfer may wait for the caps to refill.
	Room  protocol.Amount `json:"room"`
	Ahead protocol.Amount `json:"ahead"`
	Fits  bool            `json:"fits"`
	// CapWaitSeconds estimates that wait. WouldExpire means that it would outlast a deposit's default lifetime, so Send would refuse.
	CapWaitSeconds uint64 `json:"cap_wait_s"`
	WouldExpire    bool   `json:"would_expire"`

	Minimum protocol.Amount `json:"minimum"`
	Maximum protocol.Amount `json:"maximum"`
	FeeWei  *big.Int        `json:"fee_wei"` // paid in the source's native token, in addition to gas; the amount arrives in full

	// AsOf names the blocks of which this is true.
	AsOf transfer.AsOf `json:"as_of"`
}

// Quote describes a transfer before it is sent, once each ledger has made a new block.
func (c *Client) Quote(ctx context.Context, direction protocol.Direction, amount protocol.Amount) (Quote, error) {
	if err := checkDirection(direction); err != nil {
		return Quote{}, refuse("%w", err)
	}
	var refusal error
	quote, err := readCurrent(ctx, c, nil, func(both views) (quote Quote, _ []protocol.Side, _ error) {
		s, err := c.takeSnapshot(ctx, direction, both)
		if err = cmp.Or(both.doubt(), err); err != nil {
			return Quote{}, nil, err
		}
		if refusal = s.checkAmount(amount); refusal == nil {
			quote, err = s.quote(ctx, amount)
			quote.AsOf = both.time()
		}
		return quote, protocol.Sides[:], err
	})
	return quote, cmp.Or(err, refusal)
}

func (s *snapshot) quote(ctx context.Context, amount protocol.Amount) (Quote, error) {
	queue, err := s.queue(ctx)
	if err != nil {
		return Quote{}, err
	}
	lane := s.outbox.Limits().LaneOf(amount)
	wait := queue.Wait(lane, amount)
	overrun, err := s.tagOverrun(ctx)
	if err != nil {
		return Quote{}, err
	}
	return Quote{
		Lane:           lane,
		Confirmations:  s.sourceRule.Required(lane, s.sourceHead.Number+1),
		FinalityTag:    s.outbox.Tag(),
		Signatures:     uint64(s.inbox.Threshold),
		Paused:         s.outbox.Paused || s.inbox.Paused,
		Closed:         s.outbox.InPhase() != bridge.Open,
		Successor:      s.outbox.Successor,
		Room:           s.status().Room(lane),
		Ahead:          s.status().InFlight(lane),
		Fits:           wait == 0,
		CapWaitSeconds: uint64((wait + time.Second - 1) / time.Second),
		WouldExpire:    s.route.Direction == protocol.Deposits && transfer.Outlasts(wait+overrun, 0),
		Minimum:        protocol.Amount(s.outbox.Terms.Minimum.Uint64()),
		Maximum:        s.outbox.Limits().Max(),
		FeeWei:         s.outbox.Fee(amount),
	}, nil
}

// tagOverrun returns how much of a new deposit's lifetime the wait for the source's tag would use up.
func (s *snapshot) tagOverrun(ctx context.Context) (time.Duration, error) {
	if s.sourceRule.TagLag == 0 {
		return 0, nil
	}
	tagged, err := s.source.RPC.HeaderByNumber(ctx, s.sourceHead.Number-s.sourceRule.TagLag)
	return transfer.TagOverrun(time.Duration(s.sourceHead.Time-min(tagged.Time, s.sourceHead.Time)) * time.Second), err
}

// queue gathers what transfer.Queue needs to predict a wait for the caps.
func (s *snapshot) queue(ctx context.Context) (transfer.Queue, error) {
	l, caps := s.destination, s.inbox.Caps()
	hourly, err := bridge.View(ctx, l.RPC, l.contract, s.head.Hash, vault.PackHourlySpending(), vault.UnpackHourlySpending)
	if err != nil {
		return transfer.Queue{}, fmt.Errorf("read what %s has spent of its caps: %w", l.name, err)
	}
	q := transfer.Queue{DailyCap: caps.Daily, BurstCap: caps.Burst, Refill: caps.Refill, Now: time.Unix(int64(s.head.Time), 0)}
	for lane := range protocol.Lanes {
		q.InFlight[lane], q.BurstRoom[lane] = s.status().InFlight(lane), protocol.Amount(s.inbox.Allowance.BurstRoom[lane])
	}
	for age, spent := range hourly {
		q.Hourly[age] = protocol.Amount(spent.Uint64())
	}
	return q, nil
}
