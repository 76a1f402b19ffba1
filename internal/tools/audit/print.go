package audit

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// historyShown limits the resolved problems that are printed, so that they do not bury the current faults.
const historyShown = 10

// String formats the report for a person to read, with the verdict last.
func (r *Report) String() string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }

	if len(r.History) > 0 {
		ending := "put right"
		if r.Ratio != nil {
			ending += " or shared"
		}
		line("History, since %s (%d):", ending, len(r.History))
		for _, finding := range r.History[:min(len(r.History), historyShown)] {
			line("  %s", finding)
		}
		if more := len(r.History) - historyShown; more > 0 {
			line("  and %d more, which --json lists", more)
		}
		line("")
	}
	if len(r.Faults) > 0 {
		line("Faults (%d):", len(r.Faults))
		for _, finding := range r.Faults {
			line("  %s", finding)
		}
		line("")
	}

	if len(r.Doubts) > 0 {
		line("Doubts (%d):\n  %s\n", len(r.Doubts), strings.Join(r.Doubts, "\n  "))
	}

	line("%-10s %s", r.route.Home, r.Ashgrove)
	line("%-10s %s", r.route.Name, r.Brindle)
	line("supply     %s", r.Supply)
	line("in flight  %s (%s to %s, %s to %s)", r.InFlight.total(), r.InFlight.Deposits, r.route.Name, r.InFlight.Payouts, r.route.Home)
	line("backing    %s", r.Backing)
	line("owed       %s (held by the Escrow, and not backing)", r.Owed)
	if f := r.Forwarder; f != nil && f.Waiting > 0 {
		line("onward     %s (in the Forwarder, and not backing; delivered since block %d)", f.Waiting, f.Since)
	}
	if r.Ratio != nil {
		line("ratio      every claim is paid %s / %s of its face value", r.Ratio.Assets, r.Ratio.Claims)
	}
	if r.Ashgrove.Unproved > 0 {
		line("history    cannot tell if every past loss is listed: %s's nodes have no state for %d blocks, as archive nodes would", r.route.Home, r.Ashgrove.Unproved)
	}
	switch {
	case !r.Sound:
		line("shortfall  %s\n\nUNSOUND. docs/runbooks/recovery.md says what to do.", r.Shortfall)
	case r.Waiting:
		line("\nP1 and P2 hold. P3 is not judged until version 1 has handed over on both ledgers.")
	case r.Ratio != nil:
		line("surplus    %s\n\nSound: P1 and P2 hold, and every claim is backed at the wind-down's ratio.", r.Surplus)
	default:
		line("surplus    %s\n\nSound: P1, P2 and P3 hold.", r.Surplus)
	}
	return text.String()
}

func (f InFlight) total() protocol.Amount { return f.Deposits + f.Payouts }

func (s Scope) String() string {
	state := "running"
	if s.Paused {
		state = "paused"
	}
	if s.Phase != bridge.Open.String() {
		state += ", " + s.Phase
	}
	if s.WindingDown {
		state += ", winding down"
	}
	if s.Unread > 0 {
		state += fmt.Sprintf("; the token's logs of %d blocks were too large to check", s.Unread)
	}
	return fmt.Sprintf("block %d (%s), %d entries delivered, epoch %d, %s", s.To, s.Time, s.Delivered, s.Epoch, state)
}

func (f Finding) String() string {
	text := fmt.Sprintf("%s %s block %d: %s", f.Promise, f.Ledger, f.Block, f.Text)
	if f.Tx != (common.Hash{}) {
		text += fmt.Sprintf(" (transaction %s)", f.Tx)
	}
	return text
}
