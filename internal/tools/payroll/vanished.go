package payroll

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// SECURITY: a reorg that is deeper than a lane waits frees the reference of a row that has arrived. Only a record of the payment
// can then say that it is that row's. Without one, the destination still shows that a payment like it has arrived.

// departure records that a row has left a payer, or may have. Runs add to it, and none erases what another wrote.
type departure struct {
	payer Payer
	at    time.Time // when it was first sent or seen, by the clock of its destination, which also dates repairs
	final landmark  // when a run saw it final, if any did
}

// undated is the time of a departure whose line has none. It is before every repair.
var undated = time.Unix(0, 0)

// landmark is a block of the destination, which outlasts a reorg of the source.
// Its mark is of one deployment, so that the results of a rehearsal stop no real payment.
type landmark struct {
	block uint64
	mark  string
}

const landmarkFormat = "block %d %s"

func (r *Run) landmarkOf(block uint64, hash common.Hash) landmark {
	return landmark{block, fmt.Sprintf("%.8x", crypto.Keccak256(hash[:], r.Bridge.Config().Deployment.Brindle.Token.Bytes()))}
}

func (d departure) isKnown() bool { return !d.at.IsZero() }

func (d departure) wasFinal() bool { return d.final != landmark{} }

func (d departure) with(other departure) departure {
	if !d.isKnown() || other.isKnown() && other.at.Before(d.at) {
		d.payer, d.at = other.payer, other.at
	}
	d.final = cmp.Or(d.final, other.final)
	return d
}

// cells returns the columns left and final of the results.
func (d departure) cells() (left, final string) {
	if d.isKnown() {
		left = d.at.UTC().Format(stampLayout)
	}
	if d.wasFinal() {
		final = fmt.Sprintf(landmarkFormat, d.final.block, d.final.mark)
	}
	return left, final
}

func parseDeparture(line Outcome, left, final string) departure {
	d := departure{payer: line.Payer}
	d.at, _ = time.Parse(stampLayout, left)
	switch line.Result {
	case Sent, Paid, PaidByOther, Reduced, Refunded, Owed, Unknown, earlierPayment:
		d.at = cmp.Or(d.at, undated)
	default:
	}
	if final != "" {
		_, _ = fmt.Sscanf(final, landmarkFormat, &d.final.block, &d.final.mark) // A damaged one matches no block.
	}
	return d
}

func departureAt(payer Payer, asOf transfer.AsOf) departure {
	return departure{payer: payer, at: [...]time.Time{asOf.AshgroveTime, asOf.BrindleTime}[payer.Direction.Destination()]}
}

// foretell records the departures of rows before a key sends them, since the run may be killed before it looks again.
// A gateway keeps its own record. A large file is slow to write, so some of its waiting rows are recorded at the same time.
func (r *Run) foretell(offered, waiting []*Row) {
	isNew := func(row *Row) bool { return !row.left.isKnown() }
	if _, isDirect := r.Channel.(direct); !isDirect || !slices.ContainsFunc(offered, isNew) {
		return
	}
	for _, row := range those(slices.Concat(offered, waiting[:min(len(waiting), len(r.Rows)/20)]), isNew) {
		row.left, row.isOnlyForetold = departureAt(r.Payer, r.AsOf), true
	}
	r.hasNews.Store(true)
	r.trySave()
}

// retract takes back, once a run has stopped, the departures that it foretold and never began.
func (r *Run) retract() {
	for _, row := range r.Rows {
		if row.isOnlyForetold {
			row.left = departure{}
			r.hasNews.Store(true)
		}
	}
}

// noteDepartures records which of some rows the blocks of a review show as sent, and as final.
func (r *Run) noteDepartures(rows []*Row, asOf transfer.AsOf) {
	here := [...]landmark{r.landmarkOf(asOf.Ashgrove, asOf.AshgroveHash), r.landmarkOf(asOf.Brindle, asOf.BrindleHash)}
	for _, row := range rows {
		if row.Tx == (common.Hash{}) || row.Result == Conflict {
			continue
		}
		side := row.Direction.Destination()
		if !row.left.isKnown() || row.isFinal && !row.isSeenFinal && !row.isArchivedFinal {
			r.hasNews.Store(true)
		}
		row.left, row.isOnlyForetold = row.left.with(departureAt(row.Payer, asOf)), false
		if row.isFinal && !row.isSeenFinal {
			row.left.final, row.isSeenFinal = here[side], true
		}
	}
}

// vanished is the outcome of a row that was paid, by some record, and is not on the ledger.
func vanished(payer Payer, record string) Outcome {
	return Outcome{Result: Unknown, Payer: payer, isFinal: true, Detail: record + ", but the ledger no longer shows it, as after a deep reorg; " +
		"check the recipient's token transfers, and only if it has not arrived, cancel its reference and give it a new one"}
}

// endVanished changes the outcomes of the rows that the ledger does not show, and that may have arrived all the same.
// Those were once final, or left before a repair, in which case they may have become final while no run looked.
func (r *Run) endVanished(ctx context.Context, rows []*Row, outcomes []Outcome) (hasAny bool, _ error) {
	lastRepair := remembered(func(direction protocol.Direction) (time.Time, error) { return r.Bridge.LastRepair(ctx, direction) })
	type block struct {
		side   protocol.Side
		number uint64
	}
	hashOf := remembered(func(b block) (common.Hash, error) { return r.Bridge.BlockHash(ctx, b.side, b.number) })
	for i, row := range rows {
		if outcomes[i].Tx != (common.Hash{}) || !row.left.isKnown() {
			continue
		}
		repaired, err := lastRepair(row.left.payer.Direction)
		if err != nil {
			return false, err
		}
		mayHaveArrived := row.isSeenFinal || row.left.at.Before(repaired)
		for _, final := range row.landmarks {
			if mayHaveArrived {
				break
			}
			hash, err := hashOf(block{row.left.payer.Direction.Destination(), final.block})
			if err != nil {
				return false, err
			} else if final == r.landmarkOf(final.block, hash) {
				row.left.final, mayHaveArrived = final, true
			}
		}
		if mayHaveArrived {
			outcomes[i], hasAny = vanished(row.left.payer, "it was sent, or about to be"), true
		}
	}
	return hasAny, nil
}

// likeLost finds the unpaid rows that may have arrived though no record says so. Any account may have paid them, in either direction.
func (r *Run) likeLost(ctx context.Context, unpaid []*Row) (problems Problems, _ error) {
	if len(unpaid) == 0 {
		return nil, nil
	}
	for _, direction := range protocol.Directions {
		lost, err := r.Bridge.LostSince(ctx, direction, r.NewSince)
		if err != nil {
			return nil, err
		}
		for _, row := range unpaid {
			if err := lost.Check(common.Address{}, row.Recipient, row.Amount); err != nil {
				problems = append(problems, Problem{row.Number, err.Error()})
			}
		}
	}
	return problems, nil
}

// remembered asks for each key until it has an answer.
func remembered[K comparable, V any](ask func(K) (V, error)) func(K) (V, error) {
	answers := map[K]V{}
	return func(key K) (V, error) {
		if answer, has := answers[key]; has {
			return answer, nil
		}
		answer, err := ask(key)
		if err == nil {
			answers[key] = answer
		}
		return answer, err
	}
}

// recall adds what an earlier run saw of a row.
func (r *Row) recall(d departure) {
	if r.left = r.left.with(d); d.wasFinal() && !slices.Contains(r.landmarks, d.final) {
		r.landmarks = append(r.landmarks, d.final)
	}
}

// hasVanished reports whether a row that some blocks show as unpaid had been carried out by its gateway before them.
func (r *Row) hasVanished(asOf transfer.AsOf) bool {
	return r.carriedBy != nil && asOf.Reaches(*r.carriedBy)
}
