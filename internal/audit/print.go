package audit

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/bridge"
	"trestle.example/trestle/protocol"
)

// historyShown limits the resolved problems that are printed, so that they do not bury the current faults.
const historyShown = 10

// String formats the report for a person to read, with the verdict last.
func (r *Report) String() string {
	var text strings.Builder
	line := func(format string, args ...any) { fmt.Fprintf(&text, format+"\n", args...) }

	if len(r.History) > 0 {
		line("History, since put right (%d):", len(r.History))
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

	line("ashgrove   %s", r.Ashgrove)
	line("brindle    %s", r.Brindle)
	for _, vault := range r.Related {
		line("and        the deployment with the Vault %s, which shares the backing", vault)
	}
	line("supply     %s", r.Supply)
	line("in flight  %s (%s to brindle, %s to ashgrove)", r.InFlight.total(), r.InFlight.Deposits, r.InFlight.Payouts)
	line("backing    %s", r.Backing)
	line("owed       %s (held by the Vault, and not backing)", r.Owed)
	if r.Ashgrove.Unproved > 0 {
		line("history    cannot tell if every past loss is listed: ashgrove's nodes have no state for %d blocks, as archive nodes would", r.Ashgrove.Unproved)
	}
	if r.Sound {
		line("surplus    %s", r.Backing-r.Supply-r.InFlight.total())
		line("\nSound: P1, P2 and P3 hold.")
	} else {
		line("shortfall  %s", r.Shortfall)
		line("\nUNSOUND. docs/runbooks/recovery.md says what to do.")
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
