package audittest

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/contracts/bindings"
	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/internal/repair"
	"trestle.example/trestle/protocol"
)

// Admin deploys everything, governs both ends and issues the dollar.
var Admin = common.Address{0xad}

// Dollar packs calls of the dollar token.
var Dollar = bindings.NewDollarToken()

// Deployment is where the contracts are.
var Deployment = protocol.Deployment{
	Ashgrove: protocol.End{ChainID: 1, Token: crypto.CreateAddress(Admin, 0), Bridge: crypto.CreateAddress(Admin, 1)},
	Brindle:  protocol.End{ChainID: 2, Token: crypto.CreateAddress(minter, 1), Bridge: minter},
}

var minter = crypto.CreateAddress(Admin, 2)

// Opening is what each user has on each ledger at genesis.
const Opening = 100_000_000 * protocol.Unit

// World is a bridge. Its methods fail the test if a call reverts.
type World struct {
	Ashgrove, Brindle *Ledger

	t       testing.TB
	signers []keys.Key
	depths  [3]uint32
}

// New deploys a bridge, whose opening supply is exactly backed.
func New(t testing.TB, users ...common.Address) *World {
	return NewDeep(t, [3]uint32{1, 1, 1}, users...)
}

// NewDeep is New with these depths on both ledgers. The quorum pays them no heed.
func NewDeep(t testing.TB, depths [3]uint32, users ...common.Address) *World {
	clock := uint64(1_800_000_000)
	w := &World{Ashgrove: newLedger(1, &clock), Brindle: newLedger(2, &clock), t: t, depths: depths}
	for i := range byte(3) {
		w.signers = append(w.signers, keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte{i}))))
	}
	slices.SortFunc(w.signers, func(a, b keys.Key) int { return a.Address().Cmp(b.Address()) })

	vault, dollar := Deployment.Ashgrove.Bridge, Deployment.Ashgrove.Token
	w.create(w.Ashgrove, bindings.DollarTokenMetaData.Bin, Dollar.PackConstructor(Admin))
	w.create(w.Ashgrove, bindings.VaultMetaData.Bin, chain.Endpoint.PackConstructor(w.config(Deployment.Brindle), dollar))
	w.Brindle.Tip().state.SetNonce(Admin, 2, 0)
	w.create(w.Brindle, bindings.MinterMetaData.Bin, bindings.NewMinter().PackConstructor(w.config(Deployment.Ashgrove)))

	w.Ashgrove.SetBalance(dollar, vault, uint64(Opening)*uint64(len(users)))
	for _, user := range users {
		w.Ashgrove.SetBalance(dollar, user, uint64(Opening))
		w.Brindle.SetBalance(Deployment.Brindle.Token, user, uint64(Opening))
		w.Must(w.Ashgrove.Mine(Tx{user, dollar, Dollar.PackApprove(vault, big.NewInt(1<<62))}))
	}
	return w
}

func (w *World) config(remote protocol.End) bindings.Config {
	config := bindings.Config{
		RemoteChainId: new(big.Int).SetUint64(remote.ChainID), Remote: remote.Bridge, RemoteToken: remote.Token,
		Depths: w.depths, CheckpointSize: 400, Threshold: 3, DailyCap: 1 << 60, BurstCap: 1 << 60, Admin: Admin, Timelock: 1,
	}
	for _, signer := range w.signers {
		config.Signers = append(config.Signers, signer.Address())
	}
	return config
}

func (w *World) create(on *Ledger, code string, arguments []byte) {
	_, _, _, err := runtime.Create(append(common.FromHex(code), arguments...), on.config(on.Tip().state, Admin, on.Tip().Header))
	w.Must(err)
}

// Must fails the test on an error.
func (w *World) Must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// Source is the ledger whose outbox a direction reads.
func (w *World) Source(direction protocol.Direction) *Ledger {
	if direction == protocol.Deposits {
		return w.Ashgrove
	}
	return w.Brindle
}

// Ledgers is the world as the audit takes it.
func (w *World) Ledgers() audit.Ledgers {
	return audit.Ledgers{
		Ashgrove: chain.Bridge{Ledger: w.Ashgrove, End: Deployment.Ashgrove},
		Brindle:  chain.Bridge{Ledger: w.Brindle, End: Deployment.Brindle},
	}
}

// Read takes a snapshot at both tips.
func (w *World) Read() *audit.Snapshot {
	w.t.Helper()
	snapshot, err := audit.Read(w.t.Context(), w.Ledgers(), audit.Heights{Ashgrove: &w.Ashgrove.Tip().Number, Brindle: &w.Brindle.Tip().Number})
	w.Must(err)
	return snapshot
}

// Audit judges the whole history.
func (w *World) Audit() *audit.Report { return audit.Judge(w.Read(), 0, 0) }

// Send makes a deposit or a burn.
func (w *World) Send(direction protocol.Direction, from, to common.Address, amount protocol.Amount) {
	w.t.Helper()
	value := big.NewInt(int64(amount))
	data := chain.Endpoint.PackDeposit(bindings.IVaultDeposit{Recipient: to, Amount: value})
	if direction == protocol.Payouts {
		data = bindings.NewMinter().PackBurn(bindings.IMinterBurn{Amount: value, ChainId: big.NewInt(1), Recipient: to})
	}
	w.Must(w.Source(direction).Mine(Tx{from, Deployment.Route(direction).Source.Bridge, data}))
}

// Govern has the admin call the end that a direction feeds.
func (w *World) Govern(direction protocol.Direction, data []byte) error {
	return w.Source(direction.Reverse()).Mine(Tx{Admin, Deployment.Route(direction).Destination.Bridge, data})
}

// Issue has the dollar's issuer call it.
func (w *World) Issue(data []byte) {
	w.t.Helper()
	w.Must(w.Ashgrove.Mine(Tx{Admin, Deployment.Ashgrove.Token, data}))
}

// Deliver has the quorum vouch for entries, whatever they are, as the next of their lanes.
func (w *World) Deliver(direction protocol.Direction, entries ...protocol.Entry) error {
	status, err := w.Ledgers().Source(direction.Reverse()).Status(w.t.Context(), w.Source(direction.Reverse()).Tip().Hash)
	w.Must(err)
	checkpoint := status.Consumed()
	var runs [protocol.Lanes]bindings.IInboxRun
	for _, entry := range entries {
		lane := protocol.LaneOf(entry.Amount)
		checkpoint[lane], runs[lane].Entries = checkpoint[lane].Extend(entry), entry.Append(runs[lane].Entries)
	}

	var attestation bindings.IInboxAttestation
	for lane, position := range checkpoint {
		attestation.Checkpoint[lane] = bindings.Position{Count: position.Count, Hash: position.Hash}
	}
	for _, signer := range w.signers {
		raw, err := signer.Sign(Deployment.Route(direction).Digest(status.Epoch, checkpoint))
		w.Must(err)
		signature := protocol.NewSignature(raw)
		attestation.Signatures = append(attestation.Signatures, signature[:]...)
	}
	return w.Govern(direction, chain.Endpoint.PackDeliver([]bindings.IInboxAttestation{attestation}, runs))
}

// Waiting lists what honest signers would have delivered next: nothing of a lane that has left the true history.
func (w *World) Waiting(direction protocol.Direction) (entries []protocol.Entry) {
	for _, lane := range w.Read().Flow(direction).Lanes {
		count := lane.Cursor.Count
		if count > uint64(len(lane.Sent)) || count > 0 && lane.Sent[count-1].Hash != lane.Cursor.Hash {
			continue
		}
		for _, sent := range lane.Sent[count:] {
			entries = append(entries, sent.Entry)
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

// OnBoth has the admin make the same call of both ends.
func (w *World) OnBoth(data []byte) {
	w.t.Helper()
	for _, direction := range protocol.Directions {
		w.Must(w.Govern(direction, data))
	}
}

// Execute gives notice of a call, and makes it.
func (w *World) Execute(direction protocol.Direction, data []byte) error {
	w.Must(w.Govern(direction, chain.Endpoint.PackSchedule(data)))
	return w.Govern(direction, data)
}

// Plan reckons up the history.
func (w *World) Plan() *repair.Plan { return repair.Reckon(&w.Read().History) }

// Repair pauses, pays in the shortfall and runs the plan. It leaves the bridge paused.
func (w *World) Repair() {
	w.t.Helper()
	w.OnBoth(chain.Endpoint.PackPause())
	plan := w.Plan()
	w.Issue(Dollar.PackMint(Deployment.Ashgrove.Bridge, big.NewInt(int64(plan.Shortfall))))
	for _, direction := range slices.Backward(protocol.Directions[:]) {
		for _, call := range plan.Calls(direction) {
			w.Must(w.Execute(direction, call))
		}
	}
}

// Resume starts both ends again.
func (w *World) Resume() { w.OnBoth(chain.Endpoint.PackResume()) }
