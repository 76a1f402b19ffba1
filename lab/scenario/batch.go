package scenario

import (
	"cmp"
	"slices"
	"time"

	"trestle.example/trestle/protocol"
)

const (
	// longestHold is how long an app gathers a batch. The rest of a second is left for signing and sending it.
	longestHold = 950 * time.Millisecond
	// largestBatch is where a larger batch would save little more gas. It takes a tenth of the 128 KiB that a mempool allows.
	largestBatch = 500
)

// A user's transaction is given TransferGas. A batch, a fast deposit or an onward burn is given BatchGas, and BatchedGas more for each transfer. Each is
// about twice what the costliest case needs.
const (
	TransferGas = 250_000
	BatchGas    = 600_000
	BatchedGas  = 2_500
)

// AmsterdamGas is added to either on a ledger that has or will have Amsterdam's prices, where a new storage slot costs about 100,000.
const AmsterdamGas = 750_000

// ExtraGas is what the ledger's rules add to the gas of each user's transaction.
func (l ChainSettings) ExtraGas() uint64 {
	if l.Fork == Amsterdam {
		return AmsterdamGas
	}
	return 0
}

// LaneOf returns the lane that carries an amount in base units.
func LaneOf(amount uint64) int {
	return slices.IndexFunc(LaneLimits[:], func(limit uint64) bool { return amount <= limit*Unit })
}

// intoTransactions gathers each app's transfers into batches, and gives every transaction its nonce. An app sends a
// batch when it is full, or when its first transfer has waited for longestHold. An offer to fillers and a last ledger each cover
// a whole batch, so fast deposits and onward burns have their own.
func (s *Scenario) intoTransactions(chain protocol.Side, arrivals []draft) []draft {
	most := uint64(largestBatch)
	for _, gas := range []uint64{s.Ledger(chain).GasLimit, s.Ledger(chain).MaxTxGas} {
		if gas > 0 {
			most = min(most, (gas-BatchGas-s.Ledger(chain).ExtraGas())/BatchedGas)
		}
	}
	type transaction struct {
		at     time.Duration
		drafts []draft
	}
	var transactions []*transaction
	type stream struct {
		app              User
		isFast, isOnward bool
		onwardTo         uint8
	}
	latest := map[stream]*transaction{}
	for _, d := range arrivals {
		if !d.Batched {
			transactions = append(transactions, &transaction{d.At, []draft{d}})
			continue
		}
		key := stream{d.Sender, d.IsFast, d.IsOnward, d.OnwardTo}
		batch := latest[key]
		if batch == nil || batch.at < d.At || uint64(len(batch.drafts)) == most {
			batch = &transaction{at: min(d.At+longestHold, s.Duration.Duration)}
			transactions, latest[key] = append(transactions, batch), batch
		}
		if batch.drafts = append(batch.drafts, d); uint64(len(batch.drafts)) == most {
			batch.at = d.At
		}
	}
	slices.SortStableFunc(transactions, func(a, b *transaction) int { return cmp.Compare(a.at, b.at) })

	sent, nonces := arrivals[:0], map[User]uint64{}
	for _, tx := range transactions {
		if tx.drafts[0].ViaGateway {
			sent = append(sent, tx.drafts...)
			continue
		}
		// A batch has one group for each lane.
		slices.SortStableFunc(tx.drafts, func(a, b draft) int { return cmp.Compare(LaneOf(a.Amount), LaneOf(b.Amount)) })
		sender := tx.drafts[0].Sender
		for i, d := range tx.drafts {
			d.At, d.Nonce, d.Nth = tx.at, nonces[sender], i
			sent = append(sent, d)
		}
		nonces[sender]++
	}
	return sent
}
