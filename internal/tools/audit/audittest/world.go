// Package audittest scripts a bridge on two evmtest chains, with one transaction a block and a quorum that signs
// whatever it is told, so that a test can write any history and then read it as the audit would.
package audittest

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/internal/tools/audit"
	"trestle.example/trestle/protocol"
)

// Admin deploys the contracts, administers both of them, and issues the dollar token.
var Admin = common.Address{0xad}

// Dollar packs calls of the dollar token.
var Dollar = bindings.NewDollarToken()

// Deployment is where the contracts are, until a move.
var Deployment = evmtest.Deployment(Admin, 1, 2)

// Signers are the quorum.
var Signers = []keys.Key{evmtest.Key(0), evmtest.Key(1), evmtest.Key(2)}

// Opening is what each user has on each ledger at genesis.
const Opening = 100_000_000 * protocol.Unit

// World is a bridge. Its methods fail the test if a call reverts.
type World struct {
	Ashgrove, Brindle *evmtest.Node
	// Deployment is the newest file.
	Deployment protocol.Deployment

	t     testing.TB
	clock *time.Time
}

// New deploys a bridge, whose opening supply is exactly backed.
func New(t testing.TB, users ...common.Address) *World {
	return NewDeep(t, [3]uint32{1, 1, 1}, users...)
}

// NewDeep is New with these confirmation depths on both ledgers. The test quorum ignores them.
func NewDeep(t testing.TB, depths [3]uint32, users ...common.Address) *World {
	return blank(t).deploy(depths, protocol.NoTag, false, users)
}

// NewApart is NewDeep on two other chains, whose IDs are firstID and the next.
func NewApart(t testing.TB, firstID uint64, depths [3]uint32, users ...common.Address) *World {
	w := blank(t)
	w.Ashgrove.Chain, w.Brindle.Chain = evmtest.NewChain(firstID, w.clock), evmtest.NewChain(firstID+1, w.clock)
	w.Deployment = evmtest.Deployment(Admin, firstID, firstID+1)
	return w.deploy(depths, protocol.NoTag, false, users)
}

// NewReleased is NewDeep with the ends of release 0.3.0.
func NewReleased(t testing.TB, depths [3]uint32, users ...common.Address) *World {
	return blank(t).of(bridge.Release47ddc915).deploy(depths, protocol.NoTag, false, users)
}

// NewTagged is New for ledgers that are final by a tag, which the test moves with evmtest.Chain.Finalized.
func NewTagged(t testing.TB, users ...common.Address) *World {
	return blank(t).deploy([3]uint32{1, 1, 1}, protocol.TagFinalized, false, users)
}

// NewOld is New for a bridge that is a year old, with a billion transfers each way. evmtest.Chain.Age describes it.
func NewOld(t testing.TB, users ...common.Address) *World {
	return blank(t).deploy([3]uint32{1, 1, 1}, protocol.NoTag, true, users)
}

// NewPrevious is New with the ends of release 0.2.0.
func NewPrevious(t testing.TB, users ...common.Address) *World {
	return blank(t).of(bridge.Release530cbd75).deploy([3]uint32{1, 1, 1}, protocol.NoTag, false, users)
}

// of makes the world deploy an earlier release's contracts.
func (w *World) of(release bridge.Release) *World {
	w.Ashgrove.Release, w.Brindle.Release, w.Deployment = release, release, evmtest.AsReleased(w.Deployment, release)
	return w
}

// Settings are those of a World's end: its caps never bind, and it takes any amount and any delivery.
func Settings(side protocol.Side, confirmations [3]uint32) bridge.Settings {
	s := evmtest.Settings(side, Admin, evmtest.Addresses(Signers...))
	s.Confirmations, s.CheckpointSize, s.Minimum, s.OneDeliveryPerBlock = confirmations, 400, 1, false
	s.Caps.Daily, s.Caps.Burst = 1<<60, 1<<56-1
	return s
}

func blank(t testing.TB) *World {
	clock := time.Unix(1_800_000_000, 0)
	return &World{
		Ashgrove: &evmtest.Node{Chain: evmtest.NewChain(1, &clock)}, Brindle: &evmtest.Node{Chain: evmtest.NewChain(2, &clock)},
		Deployment: Deployment, t: t, clock: &clock,
	}
}

func (w *World) deploy(confirmations [3]uint32, tag protocol.FinalityTag, old bool, users []common.Address) *World {
	for _, direction := range protocol.Directions {
		settings := Settings(direction.Source(), confirmations)
		settings.FinalityTag = tag
		w.Must(w.Source(direction).Deploy(w.Deployment.Leg(direction), Admin, Admin, settings))
		if old {
			w.Source(direction).Age(Deployment.Leg(direction))
		}
	}

	vault, dollar := Deployment.Ashgrove.Bridge, Deployment.Ashgrove.Token
	w.Ashgrove.SetBalance(dollar, Deployment.Ashgrove.Custodian, uint64(Opening)*uint64(len(users)))
	for _, user := range users {
		w.Ashgrove.SetBalance(dollar, user, uint64(Opening))
		w.Brindle.SetBalance(Deployment.Brindle.Token, user, uint64(Opening))
	}
	w.Ashgrove.Book(Deployment.Ashgrove.Custodian)
	w.Brindle.Book(Deployment.Brindle.Custodian)
	for _, user := range users {
		w.Must(w.Ashgrove.Mine(evmtest.Tx{From: user, To: dollar, Data: Dollar.PackApprove(vault, big.NewInt(1<<62))}))
	}
	return w
}

// Must fails the test on an error.
func (w *World) Must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// Source is the ledger whose outbox a direction reads.
func (w *World) Source(direction protocol.Direction) *evmtest.Node {
	if direction == protocol.Deposits {
		return w.Ashgrove
	}
	return w.Brindle
}

// End is one side's contract.
func (w *World) End(side protocol.Side) bridge.Bridge {
	return bridge.Bridge{RPC: w.Source(side.Outbound()), End: w.Deployment.End(side)}
}

// Status is the state of one side's contract at its tip.
func (w *World) Status(side protocol.Side) bridge.Status {
	w.t.Helper()
	status, err := w.End(side).Status(w.t.Context(), w.Source(side.Outbound()).Tip().Hash)
	w.Must(err)
	return status
}

// FullAudit replays both ledgers as well.
func (w *World) FullAudit() *audit.Report {
	w.t.Helper()
	snapshot, err := new(audit.Replay).Read(w.t.Context(), w.Ledgers(), audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
	w.Must(err)
	return audit.Judge(snapshot, 0, 0)
}

// Send makes a deposit or a burn.
func (w *World) Send(direction protocol.Direction, from, to common.Address, amount protocol.Amount) {
	w.t.Helper()
	value := big.NewInt(int64(amount))
	data := bridge.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: value})
	if direction == protocol.Payouts {
		data = bridge.Minter.PackBurn(bindings.IMinterBurn{Amount: value, ChainId: big.NewInt(1), Recipient: to})
	}
	node, end := &evmtest.Node{Chain: w.Source(direction).Chain}, w.InService(direction.Source())
	fee, err := bridge.View(w.t.Context(), node, end, node.Tip().Hash, bridge.Endpoint.PackFeeFor(value), bridge.Endpoint.UnpackFeeFor)
	w.Must(err)
	tx := evmtest.Tx{From: from, To: end, Data: data, Value: fee.Uint64()}
	if tx.Value > 0 {
		w.Must(node.Mine(evmtest.Tx{Effect: func(s *state.StateDB) { s.AddBalance(from, uint256.NewInt(tx.Value), 0) }}))
	}
	w.Must(w.Source(direction).Mine(tx))
}

// InService is the Vault or the Minter that takes calls now. It does not ask the node, so no fault of the node affects it.
func (w *World) InService(side protocol.Side) common.Address {
	return w.address(side, w.Deployment.End(side).Inbox, bridge.Inbox.PackEndpoint())
}

func (w *World) address(side protocol.Side, contract common.Address, input []byte) common.Address {
	w.t.Helper()
	node := &evmtest.Node{Chain: w.Source(side.Outbound()).Chain}
	address, err := bridge.View(w.t.Context(), node, contract, node.Tip().Hash, input, bridge.Inbox.UnpackEndpoint)
	w.Must(err)
	return address
}

// Issue sends a call from the issuer to the dollar token.
func (w *World) Issue(data []byte) {
	w.t.Helper()
	w.Must(w.Ashgrove.Mine(evmtest.Tx{From: Admin, To: Deployment.Ashgrove.Token, Data: data}))
}

// Deliver has the quorum vouch for entries, whatever they are, as the next of their lanes.
func (w *World) Deliver(direction protocol.Direction, entries ...protocol.Entry) error {
	status := w.Status(direction.Destination())
	return w.Govern(direction, evmtest.Deliver(w.Deployment.Leg(direction), status.Epoch, status.Consumed(), Signers, entries...))
}

// Waiting lists what honest signers would have delivered next: nothing of a lane that has left the true history.
func (w *World) Waiting(direction protocol.Direction) []protocol.Entry {
	return w.WaitingIn(w.Ledgers(), direction)
}

// WaitingIn is Waiting for any deployment on the world's ledgers.
func (w *World) WaitingIn(ends audit.Contracts, direction protocol.Direction) (entries []protocol.Entry) {
	status, err := ends[direction.Destination()].Status(w.t.Context(), w.Source(direction.Reverse()).Tip().Hash)
	w.Must(err)
	for lane, position := range status.Consumed() {
		for _, block := range w.Source(direction).Blocks {
			source := ends[direction.Source()]
			runs, err := source.ParseRuns(slices.DeleteFunc(slices.Clone(block.Logs), func(log types.Log) bool {
				return !slices.Contains(source.Ends(), log.Address) || !slices.Contains(bridge.QueueTopics, log.Topics[0])
			}))
			w.Must(err)
			for _, run := range runs {
				if run.Lane != lane || !run.Has(position.Count+1) || run.At(position.Count).Position != position {
					continue
				}
				entries, position = append(entries, run.Entries[position.Count-run.Before.Count:]...), run.End
			}
		}
	}
	return entries
}

// Relay delivers all that is waiting, in both directions.
func (w *World) Relay() {
	w.t.Helper()
	for _, direction := range protocol.Directions {
		if entries := w.Waiting(direction); len(entries) > 0 {
			w.Must(w.Deliver(direction, entries...))
		}
	}
}

// Ledgers is the world as the audit takes it.
func (w *World) Ledgers() audit.Contracts {
	return audit.Contracts{w.End(protocol.Ashgrove), w.End(protocol.Brindle)}
}

// Fresh is the usual limits on a head's age, by the world's clock.
func (w *World) Fresh() audit.Freshness {
	usual := audit.Bounds{Now: func() time.Time { return *w.clock }}
	return audit.Freshness{usual, usual}
}

// Read takes a snapshot at both tips.
func (w *World) Read() *audit.Snapshot {
	w.t.Helper()
	snapshot, err := audit.Read(w.t.Context(), w.Ledgers(), audit.Heights{&w.Ashgrove.Tip().Number, &w.Brindle.Tip().Number})
	w.Must(err)
	return snapshot
}

// Audit is the default audit, at both tips.
func (w *World) Audit() *audit.Report { return audit.Judge(w.Read(), 0, 0) }
