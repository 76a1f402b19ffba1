package signer

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/chain/chaintest"
	"trestle.example/trestle/internal/keys"
	"trestle.example/trestle/protocol"
)

var (
	testRules = chain.Rules{Depths: [3]uint64{3, 5, 8}, CheckpointSize: 4}
	testRoute = chaintest.Deployment.Route(protocol.Deposits)
	testKey   = keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("signer"))))
)

// world is one signer between two scripted ledgers.
type world struct {
	*testing.T
	source, destination *chaintest.Ledger
	disk                *flakyStore
	attester            *Attester
}

type flakyStore struct {
	FileStore
	full bool
}

func (s *flakyStore) Save(epoch uint64, record Record) error {
	if s.full {
		return errors.New("no space left on device")
	}
	return s.FileStore.Save(epoch, record)
}

func newWorld(t *testing.T) *world {
	w := &world{
		T:           t,
		source:      chaintest.New(protocol.Deposits, testRules),
		destination: chaintest.New(protocol.Payouts, testRules),
		disk:        &flakyStore{FileStore: FileStore{t.TempDir(), testRoute}},
	}
	w.restart()
	return w
}

func (w *world) restart() {
	w.attester = NewAttester(testRoute, w.source, w.destination, testKey, w.disk, time.Minute)
}

// deposit mines one small deposit, and the blocks that make it final.
func (w *world) deposit() {
	w.source.Mine(10)
	w.source.Idle(2)
}

// expect steps the signer, and checks its state and the totals of the checkpoints that it serves.
func (w *world) expect(state protocol.SignerState, totals ...uint64) protocol.Page {
	w.Helper()
	_ = w.attester.Settle(w.Context()) // Either error shows on the board.
	_ = w.attester.Step(w.Context(), w.source.Now())
	page := w.attester.Board().Page(0)
	var got []uint64
	for _, signed := range page.Checkpoints {
		got = append(got, signed.Lanes.Total())
		if by, _ := signed.Signature.Recover(testRoute.Digest(page.Epoch, signed.Lanes)); by != testKey.Address() {
			w.Fatalf("checkpoint %s is not signed for epoch %d", signed.Lanes, page.Epoch)
		}
	}
	if page.State != state || !slices.Equal(got, totals) {
		w.Fatalf("the signer is %s (%s) and serves %v, want %s and %v", page.State, page.Reason, got, state, totals)
	}
	return page
}

func TestSignsAtDepthAndNotABlockSooner(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(10)
	w.source.Idle(1)
	w.expect(protocol.Signing)
	w.source.Idle(1)
	w.expect(protocol.Signing, 1)
}

func TestPublishesBeforeReadingTheNewBlocksOwnLogs(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(10)
	w.source.Idle(1)
	w.expect(protocol.Signing)

	w.source.Mine(10)
	served := 0
	w.source.TamperLogs = func(_ ethereum.FilterQuery, logs []types.Log) ([]types.Log, error) {
		served = len(w.attester.Board().Page(0).Checkpoints)
		return logs, nil
	}
	w.expect(protocol.Signing, 1)
	if served != 1 {
		t.Fatal("the signature waited for logs that it does not depend on")
	}
}

func TestAReorgWithinTheDepthChangesNothingSigned(t *testing.T) {
	w := newWorld(t)
	w.source.Mine(10)
	w.source.Mine(10, 10)
	w.source.Mine(10)
	w.expect(protocol.Signing, 1)

	w.source.Rewind(2)
	w.source.Mine(10, 10, 10)
	w.source.Idle(2)
	w.expect(protocol.Signing, 1, 4)
}

func TestAContradictionHaltsUntilTheNextEpoch(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)

	restore := w.source.Rewind(3)
	w.deposit() // the same count, with other content
	w.expect(protocol.Halted)

	restore()
	w.expect(protocol.Halted)
	w.restart()
	w.expect(protocol.Halted)

	w.destination.Inbox.Epoch++
	w.destination.Idle(7)
	w.expect(protocol.Halted) // The repair could still be reorged away.
	w.destination.Idle(1)
	w.expect(protocol.Signing, 1)
}

func TestAContradictionWhileDownIsFound(t *testing.T) {
	for name, later := range map[string]int{"at once": 3, "long after": 200} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.deposit()
			w.expect(protocol.Signing, 1)
			w.source.Rewind(3)
			w.source.Idle(later)
			w.restart()
			w.expect(protocol.Halted)
		})
	}
}

// A node that replays history from an old disk passes through branches that were later orphaned.
func TestAShorterChainIsNoContradiction(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.deposit()
	w.expect(protocol.Signing, 1, 2)

	restore := w.source.Rewind(3)
	w.source.Mine(10, 10)
	w.expect(protocol.Abstaining, 1, 2)
	w.restart()
	w.expect(protocol.Abstaining)

	restore()
	w.expect(protocol.Signing, 1, 2)
}

func TestNothingIsSignedThatTheDiskHasNotTaken(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)

	w.disk.full = true
	w.deposit()
	w.expect(protocol.Abstaining, 1)
	w.disk.full = false
	w.expect(protocol.Signing, 1, 2)
}

func TestAHaltHoldsOnAFullDisk(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)

	w.disk.full = true
	restore := w.source.Rewind(3)
	w.deposit()
	w.expect(protocol.Halted)
	restore()
	w.disk.full = false
	w.expect(protocol.Halted)
	w.restart()
	w.expect(protocol.Halted)
}

func TestATruncatedRecordNeverPassesForNone(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)
	want, _ := w.disk.Load(0)
	paths := w.disk.paths(0)
	whole, _ := os.ReadFile(paths[0])
	write := func(first, second []byte) {
		if err := errors.Join(os.WriteFile(paths[0], first, 0o600), os.WriteFile(paths[1], second, 0o600)); err != nil {
			t.Fatal(err)
		}
	}

	for length := range len(strings.TrimSpace(string(whole))) {
		for _, copies := range [][2][]byte{{whole[:length], whole}, {whole, whole[:length]}} {
			write(copies[0], copies[1])
			if got, err := w.disk.Load(0); got != want {
				t.Fatalf("with one copy cut to %d bytes: %+v, %v", length, got, err)
			}
		}
		write(whole[:length], whole[:length])
		w.restart()
		w.expect(protocol.Abstaining)
	}
}

func TestAnotherDeploymentsRecordIsRefused(t *testing.T) {
	w := newWorld(t)
	other := w.disk.FileStore
	other.Route.Destination.ChainID++
	if err := other.Save(0, Record{Height: 1}); err != nil {
		t.Fatal(err)
	}
	w.expect(protocol.Abstaining)
}

func TestServesUntilDeliveredAtDepthEvenFromAnEmptyDisk(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.source.Idle(10)
	w.deposit()
	w.source.Idle(300)
	before := w.expect(protocol.Signing, 1, 2)

	w.destination.Consume(w.source.Outbox(1))
	w.destination.Idle(7)
	w.expect(protocol.Signing, 1, 2)
	w.destination.Idle(1)
	w.expect(protocol.Signing, 2)

	w.disk.Dir = t.TempDir()
	w.restart()
	after := w.attester
	if err := errors.Join(after.Settle(t.Context()), after.Step(t.Context(), w.source.Now())); err != nil {
		t.Fatal(err)
	}
	if got := after.Board().Page(1).Checkpoints; !slices.Equal(got, before.Checkpoints[1:]) {
		t.Fatalf("from an empty disk it serves %v", got)
	}
}

func TestAbstainsWithoutAFreshNodeOfItsOwn(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)

	w.deposit()
	if err := w.attester.Step(t.Context(), w.source.Now().Add(2*time.Minute)); err == nil || !strings.Contains(err.Error(), "stale") {
		t.Fatalf("with a stale node: %v", err)
	}
	w.source.Down = errors.New("connection refused")
	w.expect(protocol.Abstaining, 1)

	// The destination only says what may be forgotten, so signing goes on without it.
	w.source.Down, w.destination.Down = nil, w.source.Down
	w.expect(protocol.Signing, 1, 2)
}
