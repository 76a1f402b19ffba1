package coordinator

import (
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

const small, medium, large = 10, 20_000, 100_000

// feeds stands in for honest signers, to whom every block is final at once.
type feeds struct {
	route     protocol.Leg
	size      uint64
	heights   []protocol.Checkpoint
	positions [protocol.Lanes]map[uint64]protocol.Position // at multiples of size
	signed    map[string]protocol.Signature
}

func newFeeds(route protocol.Leg, size uint64) *feeds {
	return &feeds{route: route, size: size, positions: [3]map[uint64]protocol.Position{{}, {}, {}}, signed: map[string]protocol.Signature{}}
}

// observe takes the source's newest block.
func (f *feeds) observe(t testing.TB, ledger ethrpc.Client) {
	source, head := bridge.Bridge{RPC: ledger, End: f.route.Source}, must.Get(ledger.Head(t.Context()))
	query := source.ChunkFilter([]common.Hash{bridge.QueuedTopic}, 0)
	query.Topics, query.BlockHash = query.Topics[:1], &head.Hash
	for _, log := range must.Get(ledger.Logs(t.Context(), query)) {
		run := must.Get(source.ParseQueued(&log))
		for count := run.End.Count - run.End.Count%f.size; run.Has(count); count -= f.size {
			f.positions[run.Lane][count] = run.At(count).Position
		}
	}
	f.heights = append(f.heights[max(0, len(f.heights)-100):], must.Get(source.Status(t.Context(), head.Hash)).Sent())
	f.heights = slices.Compact(f.heights)
}

// page is what the signer with that key serves.
func (f *feeds) page(key int, epoch uint64, query protocol.FeedQuery) protocol.Page {
	sign := func(checkpoint protocol.Checkpoint) protocol.SignedCheckpoint {
		name := fmt.Sprint(key, epoch, checkpoint)
		if _, isSigned := f.signed[name]; !isSigned {
			f.signed[name] = protocol.NewSignature(must.Get(evmtest.Key(key).Sign(f.route.Digest(epoch, checkpoint))))
		}
		return protocol.SignedCheckpoint{Lanes: checkpoint, Signature: f.signed[name]}
	}
	page := protocol.Page{Epoch: epoch}
	for _, checkpoint := range f.heights {
		if checkpoint.Total() > query.After {
			page.Checkpoints = append(page.Checkpoints, sign(checkpoint))
		}
	}
	for lane, after := range query.Lanes {
		for i := range uint64(protocol.MaxLanePageSize) {
			if position, isFinal := f.positions[lane][(after/f.size+1+i)*f.size]; isFinal {
				page.LaneCheckpoints = append(page.LaneCheckpoints, sign(protocol.LaneCheckpoint(lane, position)))
			}
		}
	}
	return page
}

// world is one relayer between two scripted ledgers. Keys 0 to 4 are the signers.
type world struct {
	*testing.T
	*feeds
	source, destination *bridgetest.FakeChain
	relayer             *Relayer
	seen                int // transactions already looked at
}

// newWorld has a checkpoint size of four, and lets a transaction consume eight entries.
func newWorld(t *testing.T, direction protocol.Direction, standby bool) *world {
	w := &world{
		T: t, feeds: newFeeds(bridgetest.Deployment.Leg(direction), 4),
		source: bridgetest.New(direction, [3]uint32{1, 1, 1}), destination: bridgetest.New(direction.Reverse(), [3]uint32{3, 5, 8}),
	}
	w.destination.Status.Threshold, w.destination.Status.CheckpointSize = 3, 4
	for index := range 5 {
		w.destination.Status.Signers = append(w.destination.Status.Signers, evmtest.Key(index).Address())
	}
	w.destination.Mine()

	limits := DefaultConfig().Ashgrove
	limits.MaxTxGas = gasOf(direction, limits, 8)
	w.relayer = NewRelayer(Options{
		Route: w.route, Source: w.source, Destination: w.destination, Key: evmtest.Key(99),
		Limits: limits, Standby: standby, Patience: 2 * time.Second, Log: slog.New(slog.DiscardHandler),
	})
	return w
}

// gasOf returns the max_tx_gas that lets a transaction consume that many entries.
func gasOf(direction protocol.Direction, ledger LedgerConfig, entries uint64) uint64 {
	payoutGas := map[protocol.Direction]uint64{protocol.Payouts: protocol.DefaultPayoutGas}[direction]
	return limitsOf(direction.Destination(), ledger, 3, payoutGas).fixedGas + entries*(ledger.GasPerEntry+800) + 38_000
}

// restart replaces the relayer with one that has other options.
func (w *world) restart(change func(*Options)) {
	options := w.relayer.options
	change(&options)
	w.relayer = NewRelayer(options)
}

// step steps the relayer often enough to read a few pages.
func (w *world) step() (err error) {
	for range 4 {
		err = w.relayer.Step(w.Context(), w.destination.Now())
	}
	return err
}

// reply is what an honest signer with that key would serve to a feed's next request.
func (w *world) reply(feed, key int) protocol.Page {
	_ = w.step()
	return w.page(key, w.destination.Status.Epoch, w.relayer.Query(feed))
}

func (w *world) sign(signers ...int) {
	w.Helper()
	for _, signer := range signers {
		if _, err := w.relayer.AddSignatures(signer, w.reply(signer, signer)); err != nil {
			w.Fatal(err)
		}
	}
}

// decode is the reverse of bridge.PackDeliver.
func decode(tx *types.Transaction) (_ []bindings.IDeliveryAttestation, lanes [3]bridge.LaneDelivery) {
	definition := bridge.Minter.GetABI()
	if *tx.To() == bridgetest.Deployment.Ashgrove.Bridge {
		definition = bridge.Endpoint.GetABI()
	}
	arguments := append(must.Get(definition.Methods["deliver"].Inputs.Unpack(tx.Data()[4:])), []byte(nil))
	for lane, run := range *abi.ConvertType(arguments[1], new([3]bindings.IDeliveryRun)).(*[3]bindings.IDeliveryRun) {
		entries := must.Get(protocol.UnpackSegments(run.Segments, arguments[2].([]byte)))
		lanes[lane] = bridge.LaneDelivery{Attestation: run.Attestation, Start: run.Start, Limit: run.Limit, Entries: entries}
	}
	return *abi.ConvertType(arguments[0], new([]bindings.IDeliveryAttestation)).(*[]bindings.IDeliveryAttestation), lanes
}

// expect steps the relayer, and checks what it has sent since, each as "nonce: entries by lane".
func (w *world) expect(want ...string) {
	w.Helper()
	if err := w.step(); err != nil {
		w.Fatal(err)
	}
	var got []string
	for _, tx := range w.destination.Sent[w.seen:] {
		if len(tx.Data()) == 0 {
			got = append(got, fmt.Sprint(tx.Nonce(), ": cancelled"))
			continue
		}
		var sizes counts
		_, runs := decode(tx)
		for lane, run := range runs {
			sizes[lane] = uint64(run.Limit)
		}
		got = append(got, fmt.Sprint(tx.Nonce(), ": ", sizes))
	}
	w.seen = len(w.destination.Sent)
	if !slices.Equal(got, want) {
		w.Fatalf("sent %q, want %q", got, want)
	}
}

// land includes the relayer's newest transaction, in a block that leaves the cursors at a source block's end.
func (w *world) land(succeeded bool, through uint64) {
	tx := w.destination.Sent[len(w.destination.Sent)-1]
	w.destination.AccountNonce = tx.Nonce() + 1
	w.destination.Consume(w.source.Outbox(through))
	w.destination.Receipts[tx.Hash()] = ethrpc.Receipt{Block: w.destination.Mine().Number, Succeeded: succeeded}
}

func (w *world) mine(blocks int, amounts ...protocol.Amount) {
	for range blocks {
		w.source.Mine(amounts...)
		w.observe(w, w.source)
	}
}

// mineSigned mines blocks, and has a quorum sign them.
func (w *world) mineSigned(blocks int, amounts ...protocol.Amount) {
	w.Helper()
	w.mine(blocks, amounts...)
	w.sign(0, 1, 2)
}

// setDailyRoom mines a block that leaves lanes 1 and 2 that many dollars of the daily cap.
func (w *world) setDailyRoom(dollars protocol.Amount) {
	room := uint64(dollars * protocol.Unit)
	w.destination.Status.Allowance.DailyRoom = counts{room + 1e12, room, room}
	w.destination.Mine()
}

func (w *world) lastTip() *big.Int { return w.destination.Sent[len(w.destination.Sent)-1].GasTipCap() }
