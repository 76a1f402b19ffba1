package api

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/protocol"
)

// The history of the reserves has a point this many seconds apart, for this long.
const (
	historyStep = 10
	historySpan = 3600
)

var (
	minter = bindings.NewMinter()
	dollar = bindings.NewDollarToken()
)

func (s *server) quote(ctx context.Context, request *quoteRequest) (Quote, error) {
	tips, err := s.tips()
	if err != nil {
		return Quote{}, err
	}
	side := index.SourceOf(request.Direction)
	source, flow := tips[side].State, tips.Flow(request.Direction)
	amount, err := protocol.ParseAmount(request.Amount)
	if err != nil || amount < source.Minimum || amount > protocol.MaxAmount {
		return Quote{}, huma.Error422UnprocessableEntity(fmt.Sprintf("A transfer is from %s to %s dollars.", source.Minimum, protocol.MaxAmount))
	}
	lane := protocol.LaneOf(amount)
	q := Quote{
		Lane: lane, Confirmations: source.Depths[lane], Signatures: uint64(flow.Destination.Threshold),
		Paused: flow.Source.Paused || flow.Destination.Paused,
		Room:   flow.Room(lane), Ahead: flow.InFlight(lane), Fits: flow.Fits(amount),
		Minimum: source.Minimum, FeeWei: source.Fee.String(), AsOf: s.asOf(tips),
	}
	forecast := s.forecast(request.Direction, tips)
	if at := forecast.after(q.Confirmations, lane, q.Ahead+amount, !q.Fits); !at.IsZero() && !q.Paused {
		q.WaitSeconds = new(float64(at.Unix() - forecast.now.Unix()))
	}
	if request.Recipient != "" {
		q.RecipientRefused, err = s.refuses(ctx, side.Other(), tips[side.Other()], common.HexToAddress(request.Recipient))
	}
	return q, err
}

// refuses asks a ledger whether it would fail to credit an account.
func (s *server) refuses(ctx context.Context, side index.Side, tip *index.Mark, recipient common.Address) (_ *bool, err error) {
	if err := s.limiter.admitToNodes(ctx); err != nil {
		return nil, err
	}
	var refused bool
	bridge := chain.Bridge{Ledger: s.ends[side].ledger, End: s.contracts.Route(side.Outbound()).Source}
	if side == index.Brindle {
		refused, err = chain.View(ctx, bridge.Ledger, bridge.Bridge, tip.Hash, minter.PackRefused(recipient), minter.UnpackRefused)
	} else {
		refused, err = bridge.TokenFlag(ctx, tip.Hash, dollar.PackIsBlacklisted(recipient))
	}
	if err != nil {
		return nil, isBehind(fmt.Errorf("no node of %s answers", side))
	}
	return &refused, nil
}

func (s *server) status(context.Context, *struct{}) (Status, error) {
	ashgrove, brindle := s.ends[index.Ashgrove].status(), s.ends[index.Brindle].status()
	return Status{ashgrove.Paused || brindle.Paused, ashgrove.Behind != "" || brindle.Behind != "", ashgrove, brindle}, nil
}

func (s *server) reserves(context.Context, *struct{}) (Reserves, error) {
	tips, err := s.tips()
	if err != nil {
		return Reserves{}, err
	}
	now := max(tips[index.Ashgrove].Time, tips[index.Brindle].Time)
	reserves := Reserves{Now: reserveAt(tips, now), History: []Reserve{}, AsOf: s.asOf(tips)}
	ashgrove, brindle := s.store.Trail(index.Ashgrove), s.store.Trail(index.Brindle)
	for at := max(now-now%historyStep, historySpan) - historySpan; at <= now; at += historyStep {
		then := index.Tips{ashgrove.Before(at), brindle.Before(at)}
		// Where the replica has skipped ahead, two marks may be far apart in time, and would not add up.
		if isWitness(ashgrove, then[index.Ashgrove]) && isWitness(brindle, then[index.Brindle]) {
			reserves.History = append(reserves.History, reserveAt(then, at))
		}
	}
	return reserves, nil
}

// isWitness reports whether a mark was the ledger's state until the next in its trail.
func isWitness(trail index.Trail, mark *index.Mark) bool {
	return mark != nil && mark.State != nil && mark.Number > 0 && (mark == trail.Tip() || trail.At(mark.Number+1) != nil)
}

func reserveAt(marks index.Tips, unix uint64) Reserve {
	vault := marks[index.Ashgrove].State
	r := Reserve{Time: index.Clock(unix), Backing: vault.Reserve, Owed: vault.Owed, Supply: marks[index.Brindle].State.Reserve}
	for _, side := range index.Sides {
		for lane := range protocol.Lanes {
			sent, consumed := marks[side].Books.Outbox[lane].Value, marks[side.Other()].Books.Inbox[lane].Value
			r.InFlight += sent - min(sent, consumed)
			r.Unmatched += consumed - min(sent, consumed)
		}
	}
	return r
}

func (s *server) latency(context.Context, *struct{}) (Latency, error) {
	tips, err := s.tips()
	if err != nil {
		return Latency{}, err
	}
	from := func(source index.Side) []LatencyMinute {
		minutes, all := []LatencyMinute{}, index.Latencies(s.store.Trail(source), s.store.Trail(source.Other()))
		for _, minute := range slices.Sorted(maps.Keys(all)) {
			if waits := all[minute]; minute+historySpan >= tips[source.Other()].Time {
				minutes = append(minutes, LatencyMinute{index.Clock(minute), waits.Total(), waits.Percentile(50), waits.Percentile(99), waits.Percentile(100)})
			}
		}
		return minutes
	}
	return Latency{from(index.Ashgrove), from(index.Brindle), s.asOf(tips)}, nil
}

func (s *server) caps(context.Context, *struct{}) (Caps, error) {
	tips, err := s.tips()
	if err != nil {
		return Caps{}, err
	}
	return Caps{capUse(tips.Flow(protocol.Deposits)), capUse(tips.Flow(protocol.Payouts)), s.asOf(tips)}, nil
}

func capUse(flow chain.Flow) CapUse {
	caps := flow.Destination.Allowance
	use := CapUse{
		DailyCap: protocol.Amount(caps.DailyCap), DailyLeft: protocol.Amount(caps.DailyLeft),
		BurstCap: protocol.Amount(caps.BurstCap), BurstLeft: protocol.Amount(caps.BurstLeft),
	}
	for lane := range protocol.Lanes {
		sent := flow.Source.Outbox[lane].Count
		use.Lanes = append(use.Lanes, LaneUse{flow.Room(lane), flow.InFlight(lane), sent - min(sent, flow.Destination.Cursors[lane].Count)})
	}
	return use
}

func (s *server) deployment(context.Context, *struct{}) (Deployment, error) {
	tips, err := s.tips()
	if err != nil {
		return Deployment{}, err
	}
	endOf := func(side index.Side) End {
		end := s.contracts.Route(side.Outbound()).Source
		return End{end.ChainID, end.Bridge, end.Token, end.DeployedAt, tips[side].State.Depths[:], append([]string{}, s.config.ledger(side).PublicURLs...)}
	}
	return Deployment{endOf(index.Ashgrove), endOf(index.Brindle), protocol.Decimals, protocol.LaneLimits[:]}, nil
}
