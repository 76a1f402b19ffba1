package states

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"trestle.example/trestle/internal/plumbing/must"
)

const accounts, slots = 24, 6

var (
	rules   = params.Rules{IsEIP158: true, IsCancun: true}
	headKey = []byte("head")
)

// history is a chain of random states, and what each held when it was made.
type history struct {
	*Store
	t        *testing.T
	disk     ethdb.Database
	random   *rand.Rand
	branch   []common.Hash
	contents map[common.Hash]string
}

func newHistory(t *testing.T) *history {
	h := &history{t: t, random: rand.New(rand.NewPCG(1, 2)), branch: []common.Hash{types.EmptyRootHash}}
	disk := rawdb.NewMemoryDatabase()
	rawdb.WriteSnapshotRoot(disk, types.EmptyRootHash)
	h.open(disk)
	h.contents = map[common.Hash]string{h.head(): describe(must.Get(h.View(h.head())))}
	t.Cleanup(func() { must.NoError(t, h.tries.Close()) })
	return h
}

func (h *history) open(disk ethdb.Database) {
	h.Store, h.disk = must.Get(Open(Tries(disk), state.NewCodeDB(disk))), disk
	h.room = 0
}

func (h *history) head() common.Hash { return h.branch[len(h.branch)-1] }

func describe(world *state.StateDB) string {
	var text strings.Builder
	for i := range byte(accounts) {
		address := common.Address{i}
		fmt.Fprint(&text, world.Exist(address), world.GetNonce(address), world.GetBalance(address), world.GetCode(address))
		for key := range byte(slots) {
			fmt.Fprint(&text, " ", world.GetState(address, common.Hash{key})[0])
		}
		fmt.Fprintln(&text)
	}
	return fmt.Sprint(text.String(), world.Error())
}

// extend adds a block, in which accounts come and go, and contracts are created and change their code and storage.
func (h *history) extend() {
	world, number := must.Get(h.Build(h.head())), uint64(len(h.branch))
	draw := func(n int) byte { return byte(h.random.IntN(n)) }
	world.SetNonce(common.Address{0xff}, h.random.Uint64(), tracing.NonceChangeUnspecified) // No two blocks have one state.
	world.SetBalance(common.Address{draw(4)}, uint256.NewInt(uint64(draw(2))), tracing.BalanceChangeUnspecified)
	contract := common.Address{4 + draw(min(accounts-4, len(h.branch)))}
	world.SetNonce(contract, 1, tracing.NonceChangeUnspecified)
	world.SetCode(contract, make([]byte, draw(3)), tracing.CodeChangeUnspecified)
	for range 3 {
		world.SetState(contract, common.Hash{draw(slots)}, common.Hash{draw(3)})
	}
	world.Finalise(rules)
	contents := describe(world)
	root := must.Get(world.Commit(rules, number))
	h.branch, h.contents[root] = append(h.branch, root), contents
	must.NoError(h.t, h.disk.Put(headKey, root[:]))
	must.NoError(h.t, h.Prune(number))
}

func (h *history) reorg(depth int) {
	h.branch = h.branch[:len(h.branch)-depth]
	for range depth {
		h.extend()
	}
}

func (h *history) written() ethdb.Database {
	left, rows := rawdb.NewMemoryDatabase(), h.disk.NewIterator(nil, nil)
	defer rows.Release()
	for rows.Next() {
		must.NoError(h.t, left.Put(rows.Key(), rows.Value()))
	}
	return left
}

// crash keeps only what has been written so far.
func (h *history) crash() { h.restart(h.written()) }

func (h *history) restart(left ethdb.Database) {
	must.NoError(h.t, h.tries.Close())
	must.NoError(h.t, Recover(left, common.Hash(must.Get(left.Get(headKey)))))
	h.open(left)
}

func (h *history) expect(roots ...common.Hash) {
	h.t.Helper()
	for _, root := range roots {
		if got := describe(must.Get(h.View(root))); got != h.contents[root] {
			h.t.Fatalf("at block %d, state %s holds\n%s\nwant\n%s", len(h.branch)-1, root, got, h.contents[root])
		}
	}
}

func TestRecentStatesAndOrphansOutliveReorgsAndCrashes(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	for number := 1; number < AlwaysKept; number++ {
		h.extend()
		if h.random.IntN(8) == 0 {
			h.reorg(1 + h.random.IntN(min(number, 3*layers)))
		}
		if h.random.IntN(8) == 0 { // The state on disk is then often an orphan's by the next crash.
			h.crash()
		}
		h.expect(h.head(), h.branch[h.random.IntN(number)])
	}
	for root := range h.contents {
		h.expect(root)
		must.NoError(t, h.Restore(root))
	}
}

func TestOldStatesAreForgottenButNeverWhatAStartNeeds(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	for range 3 {
		for range 3 * AlwaysKept {
			h.extend()
		}
		h.crash()
		if len(h.byAge) > 2*AlwaysKept {
			t.Fatalf("the disk has the changes of %d blocks", len(h.byAge))
		}
		h.expect(h.branch[len(h.branch)-1-AlwaysKept:]...)
		h.reorg(AlwaysKept)
	}
	if _, err := h.View(h.branch[1]); err == nil || !strings.Contains(err.Error(), "historical state") {
		t.Errorf("reading a forgotten state: %v", err)
	}
}

func TestAViewStaysTrueWhileBlocksComeAndGo(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	for range 40 {
		h.extend()
	}
	root, want := h.head(), h.contents[h.head()]
	var (
		readers sync.WaitGroup
		isDone  atomic.Bool
	)
	readers.Go(func() {
		for !isDone.Load() {
			if got := describe(must.Get(h.View(root))); got != want {
				t.Errorf("read\n%s\nwant\n%s", got, want)
				return
			}
		}
	})
	early := must.Get(h.View(root))
	for range 30 {
		h.reorg(2 * layers)
		h.extend()
	}
	isDone.Store(true)
	readers.Wait()
	if got := describe(early); got != want {
		t.Errorf("a view that was opened before the reorgs read\n%s\nwant\n%s", got, want)
	}
}

// A leader that loses the lead while it makes a reorg goes back to the old branch.
func TestTheOldBranchGoesOnAfterARivalOfAnyLengthIsAbandoned(t *testing.T) {
	t.Parallel()
	h := newHistory(t)
	for length := range 2 * layers {
		for range 2 * layers {
			h.extend()
		}
		old := slices.Clone(h.branch)
		h.branch = h.branch[:len(old)-1]
		for range length {
			h.extend()
		}
		h.branch = old
		world := must.Get(h.Build(h.head()))
		for i := range byte(accounts) {
			world.SetNonce(common.Address{i}, 2, tracing.NonceChangeUnspecified)
		}
		world.IntermediateRoot(rules)
		must.NoError(t, world.Error())
	}
}

// watchedDisk calls afterPut after each write that is not part of a batch.
type watchedDisk struct {
	ethdb.Database
	afterPut func(key []byte)
}

func (d watchedDisk) Put(key, value []byte) error {
	defer d.afterPut(key)
	return d.Database.Put(key, value)
}

func TestABlockThatCreatesAContractRunsAgainAfterACrashThatFollowsItsChanges(t *testing.T) {
	t.Parallel()
	h, contract, code := newHistory(t), common.Address{1}, "new code"
	h.extend()
	h.crash()
	must.NoError(t, h.tries.Close())
	var left ethdb.Database
	h.open(watchedDisk{h.disk, func(key []byte) {
		if strings.HasPrefix(string(key), changePrefix) {
			left = h.written()
		}
	}})
	create := func() common.Hash {
		world := must.Get(h.Build(h.head()))
		world.SetCode(contract, []byte(code), tracing.CodeChangeUnspecified)
		root, err := world.Commit(rules, 2)
		must.NoError(t, err)
		return root
	}
	create()
	h.restart(left)
	root := create()
	if got := must.Get(h.View(root)).GetCode(contract); string(got) != code {
		t.Errorf("the contract has the code %q", got)
	}
}
