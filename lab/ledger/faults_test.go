package ledger_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/ledgertest"
	"trestle.example/trestle/lab/link"
	"trestle.example/trestle/lab/supervisor"
)

const (
	// outageLimit is what losing a validator may cost, on top of the block time.
	outageLimit = 5 * time.Second
	// quietSpell is how long a test watches for what must not happen: several elections' worth.
	quietSpell = 4 * time.Second
)

func threeAndOne(adjust func(*ledger.Config)) ledgertest.Options {
	return ledgertest.Options{Validators: 3, Followers: 1, Alloc: funded(), Adjust: adjust}
}

// TestLosingTheLeaderCostsSecondsAndNothingElse is not parallel, because it is timed.
func TestLosingTheLeaderCostsSecondsAndNothingElse(t *testing.T) {
	c := startCluster(t, threeAndOne(nil))
	follower, feed := c.members[3], record(t, c.control)
	seen := watchHeads(t, follower)
	stopSending := sendSteadily(t, c)

	for _, fault := range []func(member) func() error{
		func(m member) func() error { return m.process.Kill() },
		func(m member) func() error { return m.process.Freeze() },
		func(m member) func() error { heal := c.Cut(m.Config.ID); return func() error { heal(); return nil } },
	} {
		follower.advance(1)
		leader, _, _ := c.roles()
		release := fault(leader)
		reached := follower.advance(3)
		must.NoError(t, release())
		leader.reach(reached.Seq + 1)
	}

	accepted, client := stopSending(), dial(t, follower.HTTP)
	for _, tx := range accepted {
		awaitReceipt(t, client, tx)
	}
	final := must.Get(c.control.Halt(t.Context(), true))
	for _, m := range c.members {
		if got := m.reach(final.Seq); got.Head != final.Head {
			t.Errorf("%s ends at %+v, the leader at %+v", m.Config.ID, got.Head, final.Head)
		}
	}
	published := map[common.Hash]time.Time{}
	for _, p := range feed.through(t, final.Seq-1) {
		published[p.Blocks[0].Hash()] = p.At
	}
	var longest time.Duration
	heads := seen()
	for i, head := range heads {
		if canonical := must.Get(client.HeaderByNumber(t.Context(), head.Number)); canonical.Hash() != head.Hash() {
			t.Errorf("block %d was published, and then lost", head.Number)
		}
		if at := published[head.Hash()]; at.After(head.at) || at.Unix() < int64(head.Time) {
			t.Errorf("block %d of time %d was seen at %s, but the feed says %s", head.Number, head.Time, head.at, at)
		}
		if i > 0 {
			longest = max(longest, head.at.Sub(heads[i-1].at))
		}
	}
	t.Logf("%d transactions accepted and included; the longest gap between blocks was %s", len(accepted), longest)
	if longest > time.Second+outageLimit {
		t.Errorf("the ledger stood still for %s", longest)
	}
}

type seenHead struct {
	*types.Header
	at time.Time
}

func watchHeads(t *testing.T, m member) (stop func() []seenHead) {
	var (
		seen     []seenHead
		watching sync.WaitGroup
	)
	heads := make(chan *types.Header)
	subscription := must.Get(dial(t, m.WS).SubscribeNewHead(t.Context(), heads))
	watching.Go(func() {
		for {
			select {
			case head := <-heads:
				seen = append(seen, seenHead{head, time.Now()})
			case err := <-subscription.Err():
				if err != nil {
					t.Error(err)
				}
				return
			}
		}
	})
	return func() []seenHead { subscription.Unsubscribe(); watching.Wait(); return seen }
}

// sendSteadily has one account send 100 transactions a second through the follower, and others 10 a second
// through each validator. A transaction is sent again only for as long as it is not accepted.
func sendSteadily(t *testing.T, c *cluster) (stop func() []*types.Transaction) {
	ctx, cancel := context.WithCancel(t.Context())
	var (
		senders  sync.WaitGroup
		mu       sync.Mutex
		accepted []*types.Transaction
	)
	for i, m := range c.members {
		user, client, interval := newWallet(i), dial(t, m.HTTP), 100*time.Millisecond
		if !m.Config.IsValidator() {
			interval = 10 * time.Millisecond
		}
		senders.Go(func() {
			pace := time.NewTicker(interval)
			defer pace.Stop()
			for tx := user.next(); ctx.Err() == nil; <-pace.C {
				if err := client.SendTransaction(ctx, tx); err == nil || strings.Contains(err.Error(), "already in a block") {
					mu.Lock()
					accepted, tx = append(accepted, tx), user.next()
					mu.Unlock()
				}
			}
		})
	}
	return func() []*types.Transaction { cancel(); senders.Wait(); return accepted }
}

func TestAWrongClockDoesNotStopTheLedger(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name       string
		validators int
		skew       time.Duration
	}{
		{"a slow leader is outvoted", 3, -30 * time.Second},
		{"a fast leader is outvoted", 3, 30 * time.Second},
		{"the only validator is set back", 1, -30 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			skews := map[string]*atomic.Int64{}
			l := ledgertest.Start(t, ledgertest.Options{Validators: c.validators, Adjust: func(cfg *ledger.Config) {
				skew := new(atomic.Int64)
				skews[cfg.ID], cfg.Clock = skew, func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
			}})
			i, _, err := l.Control.Leader(t.Context())
			must.NoError(t, err)
			leader := member{Node: l.Nodes[i]}
			for _, skew := range []time.Duration{c.skew, 0} { // putting a fast clock right must not stop it either
				skews[leader.Config.ID].Store(int64(skew))
				for range 3 {
					began := time.Now()
					head := leader.advance(1).Head
					if took := time.Since(began); took > time.Second+outageLimit {
						t.Fatalf("with the clock %s off, a block took %s", skew, took)
					}
					if age := time.Since(time.Unix(int64(head.Time), 0)); age < 0 || age > time.Second+outageLimit {
						t.Fatalf("with the clock %s off, a new block's timestamp is %s old", skew, age)
					}
				}
			}
		})
	}
}

func TestAcceptedTransactionsAndAHaltOutliveTheNodesThatTookThem(t *testing.T) {
	t.Parallel()
	c := startCluster(t, threeAndOne(nil))
	halted := must.Get(c.control.Halt(t.Context(), true))
	leader, second, third := c.roles()
	third.reach(halted.Seq)

	// Only the leader and the second hold the transaction. Then each validator in turn loses its pool.
	restart := third.process.Kill()
	tx := send(t, dial(t, leader.HTTP), newWallet(0).next())
	for _, m := range []member{third, leader, second} {
		if m != third {
			restart = m.process.Kill()
		}
		must.NoError(t, restart())
		m.Await("to be offered the transaction", func(s control.Status) bool { return s.Pooled == 1 })
	}

	if resumed := must.Get(c.control.Halt(t.Context(), false)); resumed.Head != halted.Head {
		t.Errorf("halted at %+v, but resumed at %+v", halted.Head, resumed.Head)
	}
	awaitReceipt(t, dial(t, c.members[3].HTTP), tx)
}

func TestMinorityMakesNoBlocksAndTakesNoTransactions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, threeAndOne(nil))
	leader, second, third := c.roles()
	follower := c.members[3]
	restart := second.process.Kill()
	returnThird := third.process.Kill()
	stopped := leader.Await("to step down", func(s control.Status) bool { return !s.Leader })
	for _, m := range []member{leader, follower} {
		if err := dial(t, m.HTTP).SendTransaction(t.Context(), newWallet(0).next()); err == nil || !strings.Contains(err.Error(), "too few validators") {
			t.Errorf("%s, sent a transaction: %v", m.Config.ID, err)
		}
	}
	// A follower that restarts now cannot know that it is current.
	must.NoError(t, follower.process.Kill()())
	follower.AwaitStatus()
	time.Sleep(quietSpell)
	if now := leader.AwaitStatus(); now.Seq > stopped.Seq+1 { // one entry may have been committed and not yet applied
		t.Errorf("alone, a validator went from entry %d to %d", stopped.Seq, now.Seq)
	}
	expectRefusal(t, follower)

	// Nor can a validator know that its disk is, until both others have answered. Then two of three are enough again.
	must.NoError(t, restart())
	second.AwaitStatus()
	time.Sleep(quietSpell)
	expectRefusal(t, second)
	must.NoError(t, returnThird())
	second.AwaitReady()
	third.process.Kill()
	follower.reach(stopped.Seq + 3)
	follower.advance(2)
}

// Whoever restarts the validators in turn takes "ready" to mean that the next can be spared.
func TestValidatorIsNotReadyUntilItTakesPart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, ledgertest.Options{Validators: 3})
	halted := c.repeatHalt(1, true)
	_, second, third := c.roles()
	second.reach(halted.Seq)
	cut := func(cut bool) {
		for _, edge := range c.Edges(second.Config.ID) {
			if edge.Server == third.Config.ID {
				edge.Set(link.Conditions{Cut: cut})
			}
		}
	}
	cut(true)
	must.NoError(t, second.process.Restart())
	second.AwaitStatus()
	time.Sleep(quietSpell)
	expectRefusal(t, second)
	cut(false)
	second.AwaitReady()
	third.process.Kill()
	c.repeatHalt(1, false)
}

func expectRefusal(t *testing.T, m member) {
	t.Helper()
	client := dial(t, m.HTTP)
	if _, err := client.BlockNumber(t.Context()); err == nil || !strings.Contains(err.Error(), "catching up") {
		t.Errorf("%s, asked for its head: %v", m.Config.ID, err)
	}
	if progress, err := client.SyncProgress(t.Context()); err != nil || progress == nil || progress.Done() {
		t.Errorf("%s, asked eth_syncing: %+v, %v", m.Config.ID, progress, err)
	}
	if _, err := ethclient.Dial(m.WS); err == nil {
		t.Errorf("%s took a WebSocket", m.Config.ID)
	}
}

// The third validator misses some blocks, which the leader and the second commit. Then the leader dies and
// the second loses them. Plain Raft would now elect the third, and the ledger would fork.
func TestValidatorThatLostBlocksElectsNobodyWhoLacksThem(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"wipe", "rewind", "restored in place", "moved away and back"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, threeAndOne(nil))
			_, second, _ := c.roles()
			dir, old := second.Config.DataDir, filepath.Join(t.TempDir(), "old")
			second.advance(1)
			if loss == "moved away and back" {
				restart := second.process.Kill()
				must.NoError(t, os.Rename(dir, old))
				must.NoError(t, restart())
				second.advance(1)
			} else {
				must.NoError(t, second.process.Snapshot(old))
			}
			leader, third, other := c.roles()
			if leader == second {
				leader = other
			} else if third == second {
				third = other
			}
			returnThird := third.process.Kill()
			client := dial(t, c.members[3].HTTP)
			tx := send(t, client, newWallet(0).next())
			awaitReceipt(t, client, tx)
			published := c.members[3].advance(3)

			returnLeader, returnSecond := leader.process.Kill(), second.process.Kill()
			switch loss {
			case "wipe":
				must.NoError(t, must.Get(second.process.Wipe())())
			case "restored in place":
				restoreInPlace(t, old, dir)
			default:
				must.NoError(t, must.Get(second.process.Rewind(old))())
			}
			must.NoError(t, returnSecond())
			must.NoError(t, returnThird())
			second.AwaitStatus()
			third.AwaitStatus()
			time.Sleep(quietSpell)
			for _, m := range []member{second, third} {
				if s := m.AwaitStatus(); s.Leader || s.Ready {
					t.Errorf("without the leader: %+v", s)
				}
			}
			expectRefusal(t, second)

			must.NoError(t, returnLeader())
			for _, m := range c.members {
				m.reach(published.Seq + 2)
				expectBlock(t, m, published.Head)
				awaitReceipt(t, dial(t, m.HTTP), tx)
			}
		})
	}
}

// restoreInPlace does what `rsync -a --delete` does: it leaves alone the files that are the same in the backup.
func restoreInPlace(t *testing.T, backup, dir string) {
	must.NoError(t, filepath.WalkDir(dir, func(path string, file fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return err
		}
		original := filepath.Join(backup, must.Get(filepath.Rel(dir, path)))
		if _, err := os.Stat(original); err == nil && (file.IsDir() || bytes.Equal(must.Get(os.ReadFile(original)), must.Get(os.ReadFile(path)))) {
			return nil
		}
		if err := os.RemoveAll(path); err != nil || !file.IsDir() {
			return err
		}
		return fs.SkipDir
	}))
	must.NoError(t, filepath.WalkDir(backup, func(path string, file fs.DirEntry, err error) error {
		target := filepath.Join(dir, must.Get(filepath.Rel(backup, path)))
		if _, missing := os.Stat(target); err != nil || missing == nil {
			return err
		}
		if file.IsDir() {
			return os.Mkdir(target, 0o700)
		}
		return supervisor.CopyFile(path, target)
	}))
}

func expectBlock(t *testing.T, m member, want control.Head) {
	t.Helper()
	if got := must.Get(dial(t, m.HTTP).HeaderByNumber(t.Context(), new(big.Int).SetUint64(want.Number))); got.Hash() != want.Hash {
		t.Errorf("%s has block %d as %s, but %s was published", m.Config.ID, want.Number, got.Hash(), want.Hash)
	}
}

func TestRaftLogStaysShortAndWipedNodesReplayEverything(t *testing.T) {
	t.Parallel()
	const logSize, entries = 4, 60
	c := startCluster(t, threeAndOne(func(c *ledger.Config) { c.RaftLogSize = logSize }))
	leader, second, _ := c.roles()
	follower, client := c.members[3], dial(t, leader.HTTP)
	dropped := send(t, client, newWallet(0).next())
	number := awaitReceipt(t, client, dropped).BlockNumber.Uint64()
	halted := must.Get(c.control.Halt(t.Context(), true))
	reorg := must.Get(c.control.Reorg(t.Context(), control.Reorg{Depth: int(halted.Head.Number-number) + 1, DropShare: 1}))
	for range entries {
		must.Get(c.control.Halt(t.Context(), true))
	}
	final := must.Get(c.control.Halt(t.Context(), false))
	for _, m := range c.members[:3] {
		m.Await("to cut its Raft log", func(s control.Status) bool { return s.Seq >= final.Seq && s.RaftLog <= 3*logSize })
	}
	before := record(t, c.control).through(t, final.Seq)

	for _, m := range []member{second, follower} {
		must.NoError(t, must.Get(m.process.Wipe())())
		if first := m.AwaitReady(); first.Seq < final.Seq {
			t.Errorf("%s was ready at entry %d of %d", m.Config.ID, first.Seq, final.Seq)
		}
		expectBlock(t, m, reorg.Added[0])
		if status := statusOf(t, dial(t, m.HTTP), dropped.Hash()); status.Status != "dropped" {
			t.Errorf("%s has forgotten the drop: %+v", m.Config.ID, status)
		}
	}
	must.NoError(t, follower.process.Kill()()) // with its disk, this time
	follower.AwaitReady()
	if status := statusOf(t, dial(t, follower.HTTP), dropped.Hash()); status.Status != "dropped" {
		t.Errorf("a restart has forgotten the drop: %+v", status)
	}
	second.advance(1)
	leader.process.Kill()
	follower.advance(2) // so the wiped validator votes again
	for i, p := range record(t, c.control).through(t, final.Seq) {
		if len(p.Blocks) != len(before[i].Blocks) || (len(p.Blocks) > 0 && p.Blocks[0].Hash() != before[i].Blocks[0].Hash()) {
			t.Errorf("entry %d has changed", p.Seq)
		}
	}
}

// The chain's database is synced only for a Raft snapshot, so a loss of power can take everything since.
// Putting an earlier copy of it back, on every validator at once, is the worst case of that.
func TestPublishedBlocksSurviveTheLossOfEveryUnsyncedWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, threeAndOne(nil))
	for _, m := range c.members[:3] {
		must.NoError(t, m.process.Snapshot(m.Config.DataDir+".synced"))
	}
	client := dial(t, c.members[3].HTTP)
	tx := send(t, client, newWallet(0).next())
	awaitReceipt(t, client, tx)
	published := c.members[3].advance(1)

	var restarts []func() error
	for _, m := range c.members[:3] {
		restarts = append(restarts, m.process.Kill())
	}
	for i, m := range c.members[:3] {
		chain := filepath.Join(m.Config.DataDir, "chain")
		must.NoError(t, os.RemoveAll(chain))
		must.NoError(t, os.Rename(filepath.Join(m.Config.DataDir+".synced", "chain"), chain))
		must.NoError(t, restarts[i]())
	}
	for _, m := range c.members {
		m.reach(published.Seq + 1)
		expectBlock(t, m, published.Head)
		awaitReceipt(t, dial(t, m.HTTP), tx)
	}
}

// Two disks are lost at once while the third validator is down, so only the followers still hold the last blocks.
func TestFollowerOfALostBranchExitsWithTheReason(t *testing.T) {
	t.Parallel()
	configs := ledgertest.Configs(t, ledgertest.Options{Validators: 3, Followers: 3})
	var nodes []member
	for _, cfg := range configs {
		nodes = append(nodes, member{Node: ledgertest.NewNode(t, cfg)})
	}
	start := func(m member) *ledger.Node {
		ledgertest.AwaitPortsClosed(t, m.Config)
		node := must.Get(ledger.Start(m.Config, slog.New(slog.DiscardHandler)))
		t.Cleanup(func() { _ = node.Close() })
		return node
	}
	expectExit := func(node *ledger.Node) {
		t.Helper()
		select {
		case <-node.Done():
			expectError(t, node.Close(), "a branch that the validators have lost")
		case <-time.After(ledgertest.Patience):
			t.Fatal("the follower goes on serving it")
		}
	}
	validators, followers := nodes[:3], nodes[3:]
	var ports control.Ledger
	for _, m := range validators {
		m.Start()
		ports = append(ports, m.Control)
	}
	running, ahead, overtaken := start(followers[0]), start(followers[1]), start(followers[2])
	for _, m := range nodes {
		m.AwaitReady()
	}
	validators[2].Stop()
	published := validators[0].advance(5)
	for _, m := range followers {
		m.reach(published.Seq)
	}
	must.NoError(t, errors.Join(ahead.Close(), overtaken.Close()))
	for _, m := range validators[:2] {
		m.Stop()
		must.NoError(t, os.RemoveAll(m.Config.DataDir))
	}
	for _, m := range validators {
		m.Start()
	}
	c := &cluster{t: t, control: ports}
	c.repeatHalt(1, true)
	expectExit(running)
	expectExit(start(followers[1]))
	c.repeatHalt(30, false)
	expectExit(start(followers[2]))
}
