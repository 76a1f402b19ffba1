package api

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// The reserve history has a point every historyStep seconds, and covers historySpan seconds.
const (
	historyStep = 10
	historySpan = index.HistorySpan
)

var dollar = bindings.NewDollarToken()

func (s *server) quote(ctx context.Context, request *quoteRequest) (Quote, error) {
	tips, err := s.freshTips()
	if err != nil {
		return Quote{}, err
	}
	side := request.Direction.Source()
	source, status := tips[side].State, tips.Status(request.Direction)
	amount, err := protocol.ParseAmount(request.Amount)
	minimum, limits := protocol.Amount(source.Terms.Minimum.Uint64()), source.Limits()
	if err != nil || amount < minimum || amount > limits.Max() {
		return Quote{}, huma.Error422UnprocessableEntity(fmt.Sprintf("A transfer is from %s to %s dollars.", minimum, limits.Max()))
	}
	lane, forecast := limits.LaneOf(amount), s.forecast(request.Direction, tips)
	if err := s.readAhead(ctx, request.Direction, &forecast); err != nil {
		return Quote{}, err
	}
	capWait := forecast.queue.Wait(lane, amount)
	delay := capWait + transfer.TagOverrun(forecast.conditions.tagLag)
	q := Quote{
		Lane: lane, Confirmations: source.Finality().Required(lane, tips[side].Number+1), Signatures: uint64(status.Destination.Threshold),
		Paused: status.Source.Paused || status.Destination.Paused, Closed: isClosed(side, source) || source.DepositsClosed, Successor: s.ledgers[side].successor(source),
		Room: status.Room(lane), Ahead: status.InFlight(lane), CapWaitSeconds: int64(math.Ceil(capWait.Seconds())),
		WouldExpire: request.Direction == protocol.Deposits && transfer.Outlasts(delay, time.Duration(request.Lifetime)*time.Second),
		Minimum:     minimum, Maximum: limits.Max(), FeeWei: source.Fee(amount).String(), AsOf: s.asOf(tips),
		Health: forecast.conditions.health(), Ratio: ratioAt(tips),
	}
	if source.Tag() != protocol.NoTag {
		q.FinalityTag = source.Tag().String()
	}
	if at := forecast.quote(lane, amount); !at.IsZero() && !q.Closed {
		q.WaitSeconds = new(float64(at.Unix() - forecast.now.Unix()))
	}
	goesOn := true
	if request.Onward != "" {
		leg, err := s.secondLegOf(ctx, tips, request)
		if err != nil {
			return Quote{}, err
		}
		q.Connected, q.Paused, q.Closed = &leg.isConnected, q.Paused || leg.isPaused, q.Closed || leg.isClosed
		goesOn = leg.isConnected && leg.least <= amount && amount <= leg.most
	}
	if request.Recipient != "" {
		q.RecipientRefused, err = s.refuses(ctx, side.Other(), tips, common.HexToAddress(request.Recipient))
	}
	isRefused := q.Paused || q.Closed || q.WouldExpire || (q.RecipientRefused != nil && *q.RecipientRefused) || !goesOn
	mint := tips[protocol.Brindle].State
	suitsToken := mint.MintStop == "" && (side == protocol.Brindle || !source.TokenStopped && forecast.queue.Total()+amount <= mint.MintRoom)
	q.Fits = capWait == 0 && !isRefused && suitsToken
	if !suitsToken {
		q.WaitSeconds = nil
	}
	return q, err
}

// isClosed reports whether an end takes no new transfers, even while it is not paused.
func isClosed(side protocol.Side, end *index.State) bool {
	return end.InPhase() != bridge.Open || (side == protocol.Ashgrove && end.WindingDown)
}

// refuses reports whether an account is a dead end, or else asks a ledger whether it would fail to credit it.
//
// SECURITY: a quote without that answer would pass for a yes, so it is not given.
func (s *server) refuses(ctx context.Context, side protocol.Side, tips index.Tips, recipient common.Address) (_ *bool, err error) {
	if s.isOwnDeadEnd(tips, recipient) {
		return new(true), nil
	}
	if !s.limiter.charge(ctx, 2, 0) {
		return nil, noRoomForRecipient()
	}
	if found, err := s.findDeadEnds(ctx, tips, []common.Address{recipient}); err != nil || len(found) > 0 {
		return new(true), err
	}
	var refused bool
	tip, contract := tips[side], bridge.Bridge{RPC: s.ledgers[side].nodes, End: s.contracts.End(side)}
	if side == protocol.Brindle {
		refused, err = bridge.View(ctx, contract.RPC, contract.Custodian, tip.Hash, bridge.Mint.PackRefused(recipient), bridge.Mint.UnpackRefused)
	} else {
		refused, err = contract.TokenFlag(ctx, tip.Hash, dollar.PackIsBlacklisted(recipient))
	}
	if err != nil {
		return nil, s.nodesFailed(side)
	}
	return &refused, nil
}

func (s *server) status(ctx context.Context, _ *Since) (Status, error) {
	tips, tipsErr := s.tips()
	if tipsErr == nil {
		s.measureIfOvertaken(ctx, tips)
	}
	ashgrove, brindle := s.ledgers[protocol.Ashgrove].status(), s.ledgers[protocol.Brindle].status()
	deposits, payouts := s.conditions(protocol.Deposits).health(), s.conditions(protocol.Payouts).health()
	status := Status{
		Route: s.route.Name, Health: worse(deposits, payouts), Deposits: deposits, Payouts: payouts,
		Paused: ashgrove.Paused || brindle.Paused, Behind: ashgrove.Behind != "" || brindle.Behind != "", Ashgrove: ashgrove, Brindle: brindle,
	}
	if tipsErr == nil {
		status.WindingDown = tips[protocol.Ashgrove].State.WindingDown || tips[protocol.Brindle].State.WindingDown
		status.Ratio, status.AsOf = ratioAt(tips), new(s.asOf(tips))
	}
	return status, nil
}

func ratioAt(tips index.Tips) *Ratio {
	if totals := tips[protocol.Ashgrove].Totals; totals.Claims > 0 {
		return &Ratio{totals.Assets, totals.Claims}
	}
	return nil
}

func (s *server) reserves(tips index.Tips) Reserves {
	now := max(tips[protocol.Ashgrove].Time, tips[protocol.Brindle].Time)
	reserves := Reserves{Now: reserveAt(tips, now), History: []Reserve{}, AsOf: s.asOf(tips)}
	ashgrove, brindle := s.store.History(protocol.Ashgrove), s.store.History(protocol.Brindle)
	histories := [2]index.History{ashgrove, brindle}
	reserves.AsOf.Behind = reserves.AsOf.Behind || mayBeLag(histories, tips)
	for at := max(now-now%historyStep, historySpan) - historySpan; at <= now; at += historyStep {
		then := index.Tips{ashgrove.Before(at), brindle.Before(at)}
		// If the indexer skipped blocks, the two summaries may be far apart in time, and their totals would not add up.
		if isContiguous(ashgrove, then[protocol.Ashgrove]) && isContiguous(brindle, then[protocol.Brindle]) && !mayBeLag(histories, then) {
			reserves.History = append(reserves.History, reserveAt(then, at))
		}
	}
	return reserves
}

// mayBeLag reports whether a destination has consumed more than its source shows, and the reason may be only that the source's
// block is the earlier of the two. That is ruled out by a block of the source that was made after the excess was seen, and lacks it too.
func mayBeLag(histories [2]index.History, at index.Tips) bool {
	var excess bool
	for _, side := range protocol.Sides {
		source, destination := histories[side], histories[side.Other()]
		for lane, inbox := range at[side.Other()].Totals.Inbox {
			if inbox.Value <= at[side].Totals.Outbox[lane].Value {
				continue
			}
			excess = true
			outlasted := destination[:sort.Search(len(destination), func(i int) bool {
				return len(source) == 0 || destination[i].Number > at[side.Other()].Number || destination.SeenBy(destination[i].Number)+maxSkew >= source.Tip().Time
			})].Tip()
			if outlasted == nil {
				continue
			}
			later := source.Before(max(destination.SeenBy(outlasted.Number)+maxSkew, at[side].Time))
			if later != nil && outlasted.Totals.Inbox[lane].Value > later.Totals.Outbox[lane].Value {
				return false
			}
		}
	}
	return excess
}

// isContiguous reports whether a summary is the tip or is followed by that of the next block.
func isContiguous(history index.History, summary *index.Summary) bool {
	return summary != nil && summary.State != nil && summary.Number > 0 && (summary == history.Tip() || history.At(summary.Number+1) != nil)
}

func reserveAt(tips index.Tips, unix uint64) Reserve {
	escrow, mint := tips[protocol.Ashgrove].State, tips[protocol.Brindle].State
	r := Reserve{
		Time: index.Clock(unix), Backing: escrow.Held - min(escrow.Held, tips[protocol.Ashgrove].ShareOf(escrow.Owed)),
		Held: escrow.Held, Booked: escrow.Booked, Owed: escrow.Owed, Supply: mint.Held, BookedSupply: mint.Booked, Ratio: ratioAt(tips),
	}
	for _, side := range protocol.Sides {
		for lane := range protocol.Lanes {
			sent, consumed := tips[side].Totals.Outbox[lane].Value, tips[side.Other()].Totals.Inbox[lane].Value
			r.InFlight += sent - min(sent, consumed)
			r.Unmatched += consumed - min(sent, consumed)
		}
	}
	return r
}

func (s *server) latency(tips index.Tips) Latency {
	from := func(source protocol.Side) (minutes []LatencyMinute, unwatched []time.Time) {
		minutes, unwatched = []LatencyMinute{}, []time.Time{}
		all := index.Latencies(s.store.History(source), s.store.History(source.Other()), tips[source].State.Finality())
		for _, minute := range slices.Sorted(maps.Keys(all)) {
			switch waits := all[minute]; {
			case minute+historySpan < tips[source.Other()].Time:
			case waits == nil:
				unwatched = append(unwatched, index.Clock(minute))
			default:
				minutes = append(minutes, LatencyMinute{index.Clock(minute), waits.Total(), waits.Percentile(50), waits.Percentile(99), waits.Percentile(100)})
			}
		}
		return minutes, unwatched
	}
	latency := Latency{AsOf: s.asOf(tips)}
	latency.Deposits, latency.Unwatched.Deposits = from(protocol.Ashgrove)
	latency.Payouts, latency.Unwatched.Payouts = from(protocol.Brindle)
	return latency
}

func (s *server) caps(tips index.Tips) Caps {
	return Caps{capUse(tips.Status(protocol.Deposits)), capUse(tips.Status(protocol.Payouts)), s.asOf(tips)}
}

func capUse(status bridge.DirectionStatus) CapUse {
	caps, left := status.Destination.Caps(), status.Destination.Allowance
	use := CapUse{ // Lane 0 may use all of each cap.
		DailyCap: caps.Daily, DailyLeft: protocol.Amount(left.DailyRoom[0]),
		BurstCap: caps.Burst, BurstLeft: protocol.Amount(left.BurstRoom[0]), RefillSeconds: caps.Refill.Seconds(),
	}
	for lane := range protocol.Lanes {
		sent := status.Source.Outbox[lane].Count
		use.Lanes = append(use.Lanes, LaneUse{
			Room: status.Room(lane), DailyRoom: protocol.Amount(left.DailyRoom[lane]), BurstRoom: protocol.Amount(left.BurstRoom[lane]),
			InFlight: status.InFlight(lane), Waiting: sent - min(sent, status.Destination.Cursors[lane].Count),
		})
	}
	return use
}

func (s *server) deployment(tips index.Tips) Deployment {
	endOf := func(side protocol.Side) End {
		end, state := s.contracts.End(side), tips[side].State
		shown := End{
			ChainID: end.ChainID, Bridge: end.Bridge, Token: end.Token, DeployedAt: end.DeployedAt, Governance: state.Contracts.Governance,
			Endpoint: state.Contracts.Endpoint, Earlier: end.Earlier, EarlierHelpers: end.EarlierHelpers, Inbox: end.Inbox, Custodian: end.Custodian, Reader: end.Reader,
			Sponsor: end.Sponsor, Slot: state.Contracts.Slot, Version1: end.Version1, Version1At: end.Version1At,
			Modules: end.Modules, Rows: end.Rows, Fills: end.Fills, Forwarder: end.Forwarder,
			Name: s.contracts.Name(side), TokenSymbol: end.TokenSymbol, Explorer: end.Explorer,
			References: state.Contracts.References, RPC: append([]string{}, s.config.ledger(side).PublicURLs...),
		}
		for lane, limit := range state.Limits() {
			shown.Confirmations, shown.FeesWei = append(shown.Confirmations, state.Finality().Current[lane]), append(shown.FeesWei, state.Fee(limit).String())
		}
		return shown
	}
	limits := tips[protocol.Ashgrove].State.Limits()
	return Deployment{s.route.Name, endOf(protocol.Ashgrove), endOf(protocol.Brindle), protocol.Decimals, limits[:], s.asOf(tips)}
}
