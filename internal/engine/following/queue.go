package following

import (
	"context"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// QueueOf gathers what transfer.Queue needs to predict a wait for the caps.
func (s *Snapshot) QueueOf(ctx context.Context, hourly []byte) transfer.Queue {
	caps := s.Inbox.Caps()
	q := transfer.Queue{DailyCap: caps.Daily, BurstCap: caps.Burst, Refill: caps.Refill, Now: time.Unix(int64(s.Destination.Head.Time), 0)}
	q.DailyRoom, q.Limits = s.Inbox.Allowance.DailyRoom[:], s.Inbox.Limits()
	for lane := range protocol.Lanes {
		q.InFlight[lane], q.BurstRoom[lane] = s.Status().InFlight(lane), protocol.Amount(s.Inbox.Allowance.BurstRoom[lane])
	}
	q.Sent = q.InFlight
	for lane, sent := range s.Outbox.Outbox {
		count := sent.Count - min(sent.Count, s.Inbox.Cursors[lane].Count)
		q.First[lane] = transfer.LeastFirst(s.Outbox.Limits(), lane, count, q.InFlight[lane])
		if s.Source != s.Destination { // An instant payment meets no caps.
			// A failure marks the lane as unread, which matters only to the answers that rest on it.
			_ = q.ReadAhead(lane, count, func(n uint64) (protocol.Amount, error) { return s.valueOfNext(ctx, lane, n) })
		}
	}
	for age := range len(hourly) / common.HashLength {
		q.Hourly[age] = reading.AmountOf(hourly[age*common.HashLength:][:common.HashLength])
	}
	return q
}

// valueOfNext returns the value of a lane's first n transfers in flight.
func (s *Snapshot) valueOfNext(ctx context.Context, lane int, n uint64) (protocol.Amount, error) {
	sent, err := s.sentThrough(ctx, lane, s.Inbox.Cursors[lane].Count+n)
	if err != nil {
		return 0, err
	}
	return s.valueUpTo(ctx, lane, sent)
}

// valueUpTo returns the value between a lane's cursor and a later place. The cursor's value has the void entries already, even those behind.
func (s *Snapshot) valueUpTo(ctx context.Context, lane int, sent bridge.Tally) (protocol.Amount, error) {
	cursor := s.Inbox.Cursors[lane]
	behind, err := s.voidValueAfter(ctx, lane, sent.Count)
	value := new(big.Int).Add(sent.Value, new(big.Int).SetUint64(uint64(behind)))
	if err != nil || value.Cmp(cursor.Value) < 0 {
		return 0, err
	}
	return reading.AmountOf(value.Sub(value, cursor.Value).Bytes()), nil
}
