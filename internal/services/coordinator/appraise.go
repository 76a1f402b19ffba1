package coordinator

import (
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/protocol"
)

const (
	// A piece is the entries of a lane that are appraised together. One request covers at most pieceSize deposits, or that
	// many recipients of payouts. Fewer than leastPiece entries are not worth a request.
	pieceSize, leastPiece = 64, 16
	// maxPieces of deposits are appraised in one round trip. One piece of payouts takes their place, so that a partner is
	// asked about only once.
	maxPieces = ethrpc.MaxParallel / 2
	// A standby asks the price of one in sampleEvery pieces of deposits, which is enough to judge a rival's pace.
	sampleEvery = 8
	// callGas is the part of an estimate that a delivery pays only once: the check of the caller, and the supply.
	callGas = 7_000
	// priceWait is how long a batch may wait for one round of appraisals.
	priceWait = 300 * time.Millisecond
)

// price is what the destination has said of an entry.
type price struct {
	isAppraised, isRefused, opensPiece bool
	// pieceGas is what all the mints of its piece cost together, and meanGas that divided among them.
	pieceGas, meanGas uint32
}

// stepAppraisals keeps the windows priced. After a takeover it starts again, since a standby has asked only for samples.
func (r *Relayer) stepAppraisals(ctx context.Context, now time.Time) {
	wasSampling := r.isSampling
	r.isSampling = !r.failover.active && r.options.Route.Direction == protocol.Deposits
	if wasSampling && !r.isSampling {
		r.appraiseAnew()
	}
	for lane := range r.appraisalJobs {
		r.appraisalJobs[lane].step(now, r.options.Background, func() read { return r.appraise(ctx, lane) })
	}
}

// appraiseAnew forgets every price, and the appraisals that are under way.
func (r *Relayer) appraiseAnew() {
	for lane := range r.appraisalJobs {
		r.source.windows[lane].forgetPrices()
		r.appraisalJobs[lane] = job{}
	}
}

// appraise asks the destination what the next of a lane's entries will cost, usually before they are final.
//
// A delivery cannot be simulated until it is signed and those before it are included, and nothing should wait for a
// simulation by then. But most of its gas goes on one call of the custodian, which can be simulated at any time.
func (r *Relayer) appraise(ctx context.Context, lane int) read {
	w, side := &r.source.windows[lane], r.options.Route.Direction.Destination()
	if gas := min(r.options.Limits.MaxTxGas, r.sender.MostGas()); side == protocol.Brindle &&
		gas/r.options.Limits.GasPerEntry*protocol.PaymentSize > r.options.Limits.MaxTxBytes/4*3 {
		return nil // Bytes limit a batch about as soon as gas does, so the nodes are spared the work.
	}
	var pieces [][]protocol.Entry
	var ends []protocol.Position
	most := [...]int{protocol.Ashgrove: 1, protocol.Brindle: maxPieces}[side]
	for from := w.appraised; w.end()-from >= leastPiece && len(pieces) < most; {
		to := pieceEnd(w, side, from)
		pieces, ends, from = append(pieces, w.copyOf(from, to)), append(ends, w.at(to)), to
	}
	if len(pieces) == 0 {
		return nil
	}
	a := r.appraiser()
	ask := [...]func(context.Context, []protocol.Entry) ([]price, error){protocol.Ashgrove: a.payouts, protocol.Brindle: a.mints}[side]
	stride := 1
	if r.isSampling {
		stride = sampleEvery
	}
	return func() func() error {
		prices, err := ethrpc.Each(ctx, a.RPC, (len(pieces)-1)/stride+1, func(ctx context.Context, i int) ([]price, error) { return ask(ctx, pieces[i*stride]) })
		return func() error {
			for i := 0; i < len(pieces) && prices[i/stride] != nil; i++ {
				if sample := prices[i/stride]; i%stride == 0 {
					w.setPrices(ends[i], sample)
				} else {
					w.setPrices(ends[i], mintPrices(len(pieces[i]), uint64(sample[0].meanGas)*uint64(len(pieces[i]))))
				}
			}
			if err != nil {
				r.options.Log.Debug("the node would not price some entries, which count at gas_per_entry until it does", "error", err)
			}
			return err
		}
	}
}

// pieceEnd returns the end of the piece that follows a count. Those of deposits end at the same counts for every
// coordinator, so that all plan the same batches.
func pieceEnd(w *window, side protocol.Side, from uint64) uint64 {
	if side == protocol.Brindle {
		return min(from-from%pieceSize+pieceSize, w.end())
	}
	for recipients := map[common.Address]bool{}; from < w.end() && len(recipients) < maxPieces*pieceSize; from++ {
		recipients[w.entry(from+1).Recipient] = true
	}
	return from
}

// appraiser simulates the calls that the end makes of its custodian.
type appraiser struct {
	bridge.Bridge
	endpoint common.Address
	at       common.Hash
	// gasPerEntry bounds each price. A higher one would shrink batches until the Slot rationed them, whereas gasModel
	// lets them grow, and learns only from whole batches.
	gasPerEntry uint64
}

func (r *Relayer) appraiser() appraiser {
	return appraiser{r.destination, r.status.Contracts.Endpoint, r.head.Hash, r.options.Limits.GasPerEntry}
}

func (a appraiser) message(data []byte) ethereum.CallMsg {
	return ethereum.CallMsg{From: a.endpoint, To: &a.Custodian, Data: data}
}

func (a appraiser) mints(ctx context.Context, entries []protocol.Entry) ([]price, error) {
	var payments []byte
	for _, entry := range entries {
		payments = protocol.AppendPayment(payments, entry.Recipient, entry.Amount)
	}
	call := a.message(bridge.Mint.PackMintMany(payments, common.Big0))
	var gas uint64
	var refusals *big.Int
	err := a.RPC.Parallel(ctx,
		func(ctx context.Context) (err error) { gas, err = a.RPC.EstimateGas(ctx, call, a.at); return err },
		func(ctx context.Context) error {
			output, err := a.RPC.Call(ctx, call, a.at)
			if err == nil {
				refusals, err = bridge.Mint.UnpackMintMany(output)
			}
			return err
		})
	if err != nil {
		return nil, err
	}
	count := uint64(len(entries))
	gas = min(gas-min(params.TxGas+callGas+uint64(len(payments))*params.TxDataNonZeroGasEIP2028, gas), count*a.gasPerEntry)
	if a.Token != a.Custodian {
		gas = min(gas+gas/16, count*a.gasPerEntry) // Other tokens than the bridge's own forget a holder who cashes out in the meantime.
	}
	prices := mintPrices(len(entries), gas)
	for i := range prices {
		prices[i].isRefused = refusals.Bit(i) == 1
	}
	return prices, nil
}

// mintPrices describes a piece of that many mints, which cost that much together.
func mintPrices(count int, gas uint64) []price {
	prices := slices.Repeat([]price{{isAppraised: true, pieceGas: uint32(gas), meanGas: uint32(gas/uint64(count) + 1)}}, count)
	prices[0].opensPiece = true
	return prices
}

func (a appraiser) payouts(ctx context.Context, entries []protocol.Entry) ([]price, error) {
	var table protocol.Table
	var rows []*big.Int // Each is a recipient, with what is due to it in the low bits.
	for _, entry := range entries {
		payee := a.payee(entry)
		row := int(table.Row(payee))
		if row == len(rows) {
			rows = append(rows, new(big.Int).SetBytes(common.RightPadBytes(payee[:], common.HashLength)))
		}
		rows[row].Add(rows[row], new(big.Int).SetUint64(uint64(entry.Amount)))
	}
	parts := slices.Collect(slices.Chunk(rows, pieceSize))
	refusals, err := ethrpc.Each(ctx, a.RPC, len(parts), func(ctx context.Context, i int) ([]*big.Int, error) {
		output, err := a.RPC.Call(ctx, a.message(bridge.Escrow.PackPayRows(parts[i])), a.at)
		if err != nil {
			return nil, err
		}
		return bridge.Escrow.UnpackPayRows(output)
	})
	if err != nil {
		return nil, err
	}
	prices := slices.Repeat([]price{{isAppraised: true}}, len(entries))
	for i, entry := range entries {
		row := int(table.Row(a.payee(entry)))
		refused, place := refusals[row/pieceSize], row%pieceSize
		prices[i].isRefused = place < len(refused) && refused[place].Sign() != 0
	}
	return prices, nil
}

// payee is whom the Escrow pays for an entry.
func (a appraiser) payee(entry protocol.Entry) common.Address {
	if entry.Kind == protocol.OnwardBurn {
		return a.Forwarder
	}
	return entry.Recipient
}

// isAppraised reports whether no appraisal could make room in a batch.
func (r *Relayer) isAppraised(b batch) bool {
	for lane, reach := range b.reach {
		if reach >= r.source.windows[lane].appraised+leastPiece {
			return false
		}
	}
	return true
}

// awaitsPrices reports whether an appraisal that is about to end could make room in a batch.
func (r *Relayer) awaitsPrices(b batch, now time.Time) bool {
	return b.isFilled && !r.isAppraised(b) && slices.ContainsFunc(r.appraisalJobs[:], func(j job) bool {
		return j.done != nil && j.err == nil && now.Sub(j.started) < priceWait
	})
}
