package monitor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/services/monitor/judge"
	"trestle.example/trestle/protocol"
)

// maxExamples is how many bad entries a finding names. `trestle audit` names them all.
const maxExamples = 5

// explainChunks is how many chunks of a rejected delivery are compared with the source, in at most explainRuns logs.
const explainChunks, explainRuns = 4, 16

// explain compares the first entries of a rejected claim with the source's outbox, and names the delivery's transaction.
func (f *follower) explain(ctx context.Context, source *follower, finding *judge.Finding) {
	claim := finding.Claim
	finding.Claim = nil
	first, last := protocol.ChunkOf(claim.From+1), protocol.ChunkOf(claim.End.Count)
	if claim.From == 0 {
		first = last - min(last, explainChunks-1)
	}
	consumed, _ := f.deliveriesOf(ctx, claim, first, min(last, first+explainChunks-1))
	consumed = slices.DeleteFunc(consumed, func(c bridge.Consumption) bool { return c.End.Count <= claim.From || c.First() > claim.End.Count })
	runs, _ := f.Resolve(ctx, consumed[:min(len(consumed), explainRuns)]...)
	if len(runs) == 0 {
		finding.Details = []string{fmt.Sprintf("The cursor moved there in block %d, whose logs could not be read.", claim.MovedAt)}
		return
	}
	after, through, final := runs[0].Before.Count, runs[len(runs)-1].End.Count, source.outbox.Final[claim.Lane].Count
	var truths []bridge.Run
	err := bridge.ErrSearching
	reader, tip := source.OutboxLane(claim.Lane), source.cache.tip(claim.Lane, min(through, final))
	for try := 0; try < 3 && after < final && errors.Is(err, bridge.ErrSearching); try++ {
		truths, err = reader.Read(ctx, tip, after, min(through, final))
	}

	finding.Tx = runs[0].Tx
	finding.Details = []string{fmt.Sprintf("Entries %d to %d were compared with %s.", after+1, through, source.side)}
	for _, run := range runs {
		for number := run.First(); number <= run.End.Count && len(finding.Details) <= maxExamples; number++ {
			truth := "has no final entry of that number"
			if i := slices.IndexFunc(truths, func(r bridge.Run) bool { return r.Has(number) }); i >= 0 && number <= final {
				if truths[i].Entry(number).Bare() == run.Entry(number).Bare() {
					continue
				}
				truth = fmt.Sprintf("has %s, in block %d", describe(truths[i].Entry(number)), truths[i].Block)
			} else if number <= final {
				truth = "could not be asked for it"
			}
			if len(finding.Details) == 1 {
				finding.Tx = run.Tx
			}
			finding.Details = append(finding.Details, fmt.Sprintf("Entry %d was delivered as %s; %s %s.", number, describe(run.Entry(number)), source.side, truth))
		}
	}
}

func describe(e protocol.Entry) string {
	switch lot, hasLot := e.Lot(); {
	case hasLot:
		return fmt.Sprintf("a fast deposit of %s from %s to %s (lot %s)", e.Amount, lot.Sender, e.Recipient, lot.ID)
	case e.Kind == protocol.FastDeposit:
		return fmt.Sprintf("a fast deposit of %s to %s (header %x)", e.Amount, e.Recipient, e.AppendHeader(nil))
	case e.Kind.IsOnward():
		return fmt.Sprintf("an %s of %s to %s, refundable to %s (detail %d)", e.Kind, e.Amount, e.Recipient, e.Sender, e.Detail)
	case e.Kind == protocol.Burn && e.Sender == (common.Address{}) && e.Detail == 0:
		return fmt.Sprintf("a burn of %s to %s", e.Amount, e.Recipient)
	}
	return fmt.Sprintf("a %s of %s from %s to %s (detail %d)", e.Kind, e.Amount, e.Sender, e.Recipient, e.Detail)
}

// Evidence formats a finding for a person to read.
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
	text.WriteString("\n\nRun `trestle audit` against other nodes: it names every transfer that is wrong.\n" + remedy(f) + "\n")
	return text.String()
}

func remedy(f judge.Finding) string {
	switch f.Kind {
	case judge.Shortfall:
		return "The monitor keeps both ends paused until the Escrow is refilled, or the loss is shared."
	case judge.FalseResume:
		return "The monitor keeps this end paused until a resume names the cures that the other ledger has had."
	case judge.ForwarderShort:
		return "The monitor keeps the Vault paused until someone has sent the Forwarder what it lacks. Find the cause first."
	case judge.Unverified:
		return "The monitor keeps both ends paused until its node has caught up, or this end is resumed."
	default:
		return fmt.Sprintf("The monitor keeps both ends paused until %s has had a cure. If the audit finds nothing to repair there,\n"+
			"remove the cause and run `trestle admin %s`, in a network with this route's --route.", f.Side, [...]string{"refill", "rebook"}[f.Side])
	}
}
