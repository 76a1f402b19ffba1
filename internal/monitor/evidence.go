package monitor

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/monitor/judge"
	"trestle.example/trestle/protocol"
)

// maxExamples is how many bad entries a finding names. `trestle audit` names them all.
const maxExamples = 5

// explain sets a condemned delivery beside the source, entry by entry.
func (p *post) explain(ctx context.Context, claim *judge.Claim) (details []string) {
	if len(claim.Entries) == 0 {
		return []string{"This was read from the inbox's state, so the delivery itself may be in an earlier block."}
	}
	var total protocol.Amount
	source := p.finder.source
	for i, entry := range claim.Entries {
		total += entry.Amount
		if len(details) == maxExamples {
			continue
		}
		number := claim.First() + uint64(i)
		truth := "has no final entry of that number"
		if number <= source.outbox.Final[claim.Lane].Count {
			queued, err := p.finder.find(ctx, claim.Lane, number, source.head.Number)
			if err == nil && queued.Entry == entry {
				continue
			}
			truth = fmt.Sprintf("has %s, in block %d", describe(queued.Entry), queued.Block)
			if err != nil {
				truth = "could not be asked: " + err.Error()
			}
		}
		details = append(details, fmt.Sprintf("Entry %d was delivered as %s; %s %s.", number, describe(entry), source.side, truth))
	}
	return append([]string{fmt.Sprintf("The delivery held entries %d to %d, worth %s.", claim.First(), claim.End.Count, total)}, details...)
}

func describe(e protocol.Entry) string {
	return fmt.Sprintf("a %s of %s from %s to %s (detail %d)", e.Kind, e.Amount, e.Sender, e.Recipient, e.Detail)
}

// Evidence writes a finding out for a person.
func Evidence(f judge.Finding) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s on %s\n\n%s\n\n", strings.ToUpper(string(f.Kind)), f.Side, f.Summary)
	fmt.Fprintf(&text, "Found at     %s\nSeen in      %s %s, hash %s\n", f.FoundAt.Format(time.RFC3339Nano), f.Side, f.Block, f.Block.Hash)
	if f.Tx != (common.Hash{}) {
		fmt.Fprintf(&text, "Transaction  %s\n", f.Tx)
	}
	for _, detail := range f.Details {
		fmt.Fprintf(&text, "\n%s", detail)
	}
	text.WriteString("\n\nThe monitor keeps both ledgers paused until the admin resumes them.\n" +
		"Before that, run `trestle audit` against other nodes: it names every transfer that is wrong.\n")
	return text.String()
}
