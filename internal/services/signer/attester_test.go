package signer

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"trestle.example/trestle/internal/chain/bridge/bridgetest"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

var (
	testConfirmations = [3]uint32{3, 5, 8}
	testRoute         = bridgetest.Deployment.Leg(protocol.Deposits)
	testKey           = keys.InMemory(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("signer"))))
)

const maxHeadAge = time.Minute

func dollars(transfers int, each protocol.Amount) []protocol.Amount {
	return slices.Repeat([]protocol.Amount{each}, transfers)
}

// world is one signer between two scripted ledgers.
type world struct {
	*testing.T
	source, destination *bridgetest.FakeChain
	disk                *flakyStore
	attester            *Attester
	// destinationIsOld keeps the destination from catching up with the source.
	destinationIsOld bool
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
		source:      bridgetest.New(protocol.Deposits, testConfirmations),
		destination: bridgetest.New(protocol.Payouts, testConfirmations),
		disk:        &flakyStore{FileStore: FileStore{Dir: t.TempDir(), Route: testRoute}},
	}
	w.destination.Status.Signers = []common.Address{testKey.Address()}
	w.resize(4)
	w.restart()
	return w
}

// worldWithOneSigned returns a world in which the signer has signed one deposit.
func worldWithOneSigned(t *testing.T) *world {
	t.Helper()
	w := newWorld(t)
	w.deposit()
	w.expect(protocol.Signing, 1)
	return w
}

func (w *world) restart() {
	w.attester = NewAttester(testRoute, w.source, w.destination, testKey, w.disk, maxHeadAge)
}

// deposit mines one small deposit, and the blocks that make it final.
func (w *world) deposit() {
	w.source.Mine(10)
	w.source.Idle(2)
}

// resize changes the destination's checkpoint size, in a new block.
func (w *world) resize(size uint32) {
	w.destination.Status.CheckpointSize = size
	w.destination.Mine()
}

// catchUpDestination adds the blocks that a signer waits for, since most tests mine only on the source.
func (w *world) catchUpDestination() {
	for !w.destinationIsOld && w.source.Now().Sub(w.destination.Now()) > protocol.MaxLead*time.Second/2 {
		w.destination.Mine()
	}
}

// makesNoEmptyBlocks gives the destination the confirmations of such a ledger, for which signers do not wait.
func (w *world) makesNoEmptyBlocks() {
	w.destination.Status.Confirmations.Current, w.destination.Status.Confirmations.Previous = [3]uint32{1, 1, 1}, [3]uint32{1, 1, 1}
	w.destination.Mine()
}

// run lets the signer's three loops work until they have nothing left to do or keep failing. Errors show on the feed.
func (w *world) run() {
	w.catchUpDestination()
	ctx, a := w.Context(), w.attester
	_ = a.Settle(ctx)
	_ = a.Step(ctx, w.source.Now())
	for failures := 0; (a.unread() > 0 || a.moreToSign) && failures < 3; {
		if a.ReadLogs(ctx) != nil {
			failures++
		}
		_ = a.Step(ctx, w.source.Now())
	}
}

// page returns the feed's first page, and checks its signatures.
func (w *world) page() protocol.Page {
	w.Helper()
	page := w.attester.Feed().Page(protocol.FeedQuery{Lanes: new([protocol.Lanes]uint64)})
	for _, signed := range slices.Concat(page.Checkpoints, page.LaneCheckpoints) {
		if by, _ := signed.Signature.Recover(testRoute.Digest(page.Epoch, signed.Lanes)); by != testKey.Address() {
			w.Fatalf("checkpoint %s is not signed for epoch %d", signed.Lanes, page.Epoch)
		}
	}
	return page
}

func totalsOf(signed []protocol.SignedCheckpoint) (totals []uint64) {
	for _, checkpoint := range signed {
		totals = append(totals, checkpoint.Lanes.Total())
	}
	return totals
}

// expect runs the signer, and checks its state and the totals of the height checkpoints that it serves.
func (w *world) expect(state protocol.SignerState, totals ...uint64) protocol.Page {
	w.Helper()
	w.run()
	page := w.page()
	if got := totalsOf(page.Checkpoints); page.State != state || !slices.Equal(got, totals) {
		w.Fatalf("the signer is %s (%s) and serves %v, want %s and %v", page.State, page.Reason, got, state, totals)
	}
	return page
}

// expectEventually allows the steps that a search of old logs takes, in which nothing new may be signed.
func (w *world) expectEventually(state protocol.SignerState, totals ...uint64) {
	w.Helper()
	served := len(w.page().Checkpoints)
	for range 10 {
		if w.run(); w.page().State == protocol.Abstaining && len(w.page().Checkpoints) > served {
			w.Fatal("it signed before it had checked its record")
		}
	}
	w.expect(state, totals...)
}

// expectLanes is expect for the counts of the lane checkpoints.
func (w *world) expectLanes(state protocol.SignerState, counts ...uint64) protocol.Page {
	w.Helper()
	w.run()
	page := w.page()
	if got := totalsOf(page.LaneCheckpoints); page.State != state || !slices.Equal(got, counts) {
		w.Fatalf("the signer is %s (%s) and serves lanes at %v, want %s and %v", page.State, page.Reason, got, state, counts)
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

func TestANewHeadIsSignedWithoutARequest(t *testing.T) {
	w, meter := newWorld(t), new(bridgetest.Meter)
	node := &spy{Client: &bridgetest.Provider{Client: w.source, Meter: meter, Watched: true}}
	w.attester = NewAttester(testRoute, node, w.destination, testKey, w.disk, maxHeadAge)
	w.source.Mine(dollars(9, 10)...)
	w.source.Idle(1)
	w.expect(protocol.Signing)

	w.source.Mine(10)
	before, served := meter.Requests, protocol.Page{}
	node.beforeParallel = func() {
		if meter.Requests == before {
			served = w.page()
		}
	}
	w.expect(protocol.Signing, 9)
	if heights, lanes := totalsOf(served.Checkpoints), totalsOf(served.LaneCheckpoints); len(heights) != 1 || len(lanes) != 2 {
		t.Fatalf("before its first request it served the heights %v and the lanes %v", heights, lanes)
	}
	if requests := meter.Requests - before; requests != 1 {
		t.Fatalf("a new block cost %d requests", requests)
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
	w := worldWithOneSigned(t)

	restore := w.source.Rewind(3)
	w.deposit() // the same count, with other content
	w.expect(protocol.Halted)

	restore()
	w.expect(protocol.Halted)
	w.restart()
	w.expect(protocol.Halted)

	w.destination.Status.Epoch++
	w.destination.Idle(7)
	w.expect(protocol.Halted) // The repair could still be reorged away.
	w.destination.Idle(1)
	w.expect(protocol.Signing, 1)
}

// No block of the new branch ends at the signed count, so no state shows the contradiction.
func TestAContradictionInsideALargerBlockIsFound(t *testing.T) {
	w := worldWithOneSigned(t)
	w.source.Rewind(3)
	w.source.Mine(10, 10)
	w.source.Idle(2)
	w.expect(protocol.Halted)
}

func TestAContradictionWhileDownIsFound(t *testing.T) {
	for name, later := range map[string]int{"at once": 3, "long after": 200} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOneSigned(t)
			w.source.Rewind(3)
			w.source.Idle(later)
			w.restart()
			w.expect(protocol.Halted)
		})
	}
}

// The node has pruned the states of that time, and the signer's window no longer reaches back to the record.
func TestARecordOlderThanTheWindowIsStillCompared(t *testing.T) {
	for name, c := range map[string]struct {
		reorg int
		then  []protocol.Amount
		want  protocol.SignerState
	}{
		"the same history":         {0, nil, protocol.Signing},
		"another entry":            {3, []protocol.Amount{10}, protocol.Halted},
		"another entry, and more":  {3, []protocol.Amount{10, 10}, protocol.Halted},
		"none in the entry's lane": {3, nil, protocol.Halted},
		"more entries after it":    {0, []protocol.Amount{10}, protocol.Signing},
	} {
		t.Run(name, func(t *testing.T) {
			w := worldWithOneSigned(t)

			w.source.Rewind(c.reorg)
			w.source.Mine(c.then...)
			w.source.Idle(200)
			w.source.Mine(100_000) // in another lane
			w.destination.Consume(w.source.Outbox(w.source.Idle(50).Number))
			w.destination.Idle(50)
			if c.reorg == 0 {
				w.source.TamperLogs = refuseLogs // The anchor alone answers.
			}
			w.restart()
			if c.want == protocol.Halted {
				w.expectEventually(c.want)
			} else {
				w.expect(c.want, uint64(2+len(c.then)))
			}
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
	w := worldWithOneSigned(t)

	w.disk.full = true
	w.deposit()
	w.expect(protocol.Abstaining, 1)
	w.disk.full = false
	w.expect(protocol.Signing, 1, 2)
}

func TestAHaltHoldsOnAFullDisk(t *testing.T) {
	w := worldWithOneSigned(t)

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
	w := worldWithOneSigned(t)
	want, _ := w.disk.Load(0)
	paths := w.disk.paths(0)
	whole, _ := os.ReadFile(paths[0])
	write := func(first, second []byte) {
		must.NoError(t, errors.Join(os.WriteFile(paths[0], first, 0o600), os.WriteFile(paths[1], second, 0o600)))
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
	must.NoError(t, other.Save(0, Record{Height: 1}))
	w.expect(protocol.Abstaining)
}

func TestServesUntilDeliveredAtDepthEvenFromAnEmptyDisk(t *testing.T) {
	w := newWorld(t)
	w.deposit()
	w.source.Idle(10)
	w.deposit()
	w.expect(protocol.Signing, 1, 2)
	w.source.Idle(300)
	before := w.expect(protocol.Signing, 1, 2)

	w.destination.Consume(w.source.Outbox(1))
	w.destination.Idle(7)
	w.expect(protocol.Signing, 1, 2)
	w.destination.Idle(1)
	w.expect(protocol.Signing, 2)

	w.disk.Dir = t.TempDir()
	w.restart()
	if got := w.expect(protocol.Signing, 2).Checkpoints; !slices.Equal(got, before.Checkpoints[1:]) {
		t.Fatalf("from an empty disk it serves %v", got)
	}
}

func TestAbstainsWithoutAFreshNodeOfItsOwn(t *testing.T) {
	w := worldWithOneSigned(t)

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

func TestAFastClockIsToldFromStaleNodes(t *testing.T) {
	for name, c := range map[string]struct {
		source, destination int // blocks in each second, of which a ledger makes one
		reason              string
	}{
		"both nodes are live":     {1, 1, errLateAlike.Error()},
		"the source has stopped":  {0, 1, "the ashgrove node is stale"},
		"both nodes have stopped": {0, 0, "both nodes look equally stale"},
		"both are replaying":      {3, 3, "both nodes look equally stale"},
	} {
		t.Run(name, func(t *testing.T) {
			w, isLive := newWorld(t), c.source == 1 && c.destination == 1
			w.deposit()
			for second := range 200 {
				w.source.Idle(c.source)
				w.destination.Idle(c.destination)
				now := bridgetest.Start.Add(time.Hour + time.Duration(second)*time.Second)
				err := errors.Join(w.attester.Settle(t.Context()), w.attester.Step(t.Context(), now))
				if page := w.page(); page.State == protocol.Signing || (err == nil || len(page.Checkpoints) > 0) && (!isLive || second < 60) {
					t.Fatalf("it signs after %d s", second)
				}
			}
			page := w.page()
			if !strings.HasPrefix(page.Reason, c.reason) || isLive && (len(page.Checkpoints) != 1 || w.attester.clockError < 59*time.Minute) {
				t.Fatalf("it is %s (%s), and takes its clock to be %s fast", page.State, page.Reason, w.attester.clockError)
			}
		})
	}
}

// The clock is right, and both nodes fall five minutes behind and then keep pace, as behind one slow link.
func TestNodesThatAreDelayedAlikeDoNotPassForCurrent(t *testing.T) {
	w := worldWithOneSigned(t)
	w.destination.Idle(3)
	step := func(delay time.Duration) {
		w.source.Mine(10)
		w.destination.Mine()
		_ = errors.Join(w.attester.Settle(t.Context()), w.attester.Step(t.Context(), w.source.Now().Add(delay)))
	}
	for second := range 200 {
		if step(5 * time.Minute); w.page().State != protocol.Abstaining || w.attester.Feed().Err() == nil {
			t.Fatalf("after %d s it is %s, on a head that is five minutes old", second, w.page().State)
		}
	}
	if height, _ := w.newest(); height.Total() != 199 {
		t.Errorf("it has signed %s, and not all that is final on its node", height)
	}
	if step(0); w.page().State != protocol.Signing {
		t.Errorf("once they are current, it says: %s", w.page().Reason)
	}
}

func TestTheOperatorIsToldWhyTheEpochIsUnknown(t *testing.T) {
	w := newWorld(t)
	w.destination.Down = errors.New("node secret.example serves chain 1 where the deployment has 2")
	page := w.expect(protocol.Abstaining)
	if trouble := w.attester.Feed().Err(); !errors.Is(trouble, w.destination.Down) || strings.Contains(page.Reason, "secret") {
		t.Fatalf("the operator is told %q, and the public %q", trouble, page.Reason)
	}
}

// A process that is frozen between two steps hears of no block, and takes requests as soon as it runs again.
func TestASignerThatWasFrozenDoesNotSayThatItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := worldWithOneSigned(t)
		feed := w.attester.Feed()
		feed.expectSteps()
		if page := w.page(); page.State != protocol.Signing {
			t.Fatalf("before the freeze it is %s: %s", page.State, page.Reason)
		}
		time.Sleep(10 * time.Minute)
		w.source.Idle(600)
		if w.page().State == protocol.Signing || feed.Err() == nil {
			t.Error("it says that it has caught up, 600 blocks behind its node")
		}
		if feed.setStepping(time.Now()); w.page().State == protocol.Signing {
			t.Error("it says that it has caught up, as soon as its next step begins")
		}
		w.expect(protocol.Signing, 1)
	})
}

func TestASignerThatFallsBehindSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		feed := w.attester.Feed()
		w.deposit()
		feed.lag.Notify()
		time.Sleep(11 * time.Second)
		if page := w.expect(protocol.Abstaining, 1); page.Reason != service.ErrBehind.Error() || !errors.Is(feed.Err(), service.ErrBehind) {
			t.Fatalf("the operator is told %v, and the public %q", feed.Err(), page.Reason)
		}
		_ = feed.lag.Step(func() error { return nil })
		w.expect(protocol.Signing, 1)
	})
}
