package api

import (
	"database/sql"
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/internal/index/indextest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestMain(m *testing.M) { indextest.Main(m) }

var firstDeposit = []string{"/v1/transfers?sender=" + alice.Hex(), "/v1/transfers/deposits/0/1"}

// neverDenies checks that the replica does not say that there is no such transfer.
func (r *replica) neverDenies(paths ...string) {
	r.t.Helper()
	for _, path := range paths {
		reply := r.request(path)
		var page TransferPage
		_ = json.Unmarshal(reply.Body.Bytes(), &page)
		if reply.Code == http.StatusNotFound || (page.Transfers != nil && len(page.Transfers) == 0) {
			r.t.Errorf("%s: %d %s", path, reply.Code, reply.Body)
		}
	}
}

// try is index for a replica that may fail.
func (r *replica) try() {
	r.announce()
	for _, ledger := range r.ledgers {
		_ = ledger.follow(r.t.Context())
	}
}

// peer lists another node of Ashgrove, which has the ledger as it is now and its own future.
func (r *replica) peer() *node {
	peer := &node{Node: &evmtest.Node{Chain: r.Ashgrove.Clone(new(index.Clock(r.Ashgrove.Tip().Time)))}}
	peer.announce()
	r.nodes[protocol.Ashgrove].peers = append(r.nodes[protocol.Ashgrove].peers, asked{peer})
	return peer
}

// afterALoss has a replica on PostgreSQL index a deposit to its end. Then, while the replica runs on, its database comes
// back as it was before the deposit, or empty.
func afterALoss(t *testing.T, empty bool, test func(*replica)) {
	t.Parallel()
	location := indextest.Postgres(t)
	start := func(r *replica) *replica {
		r = newReplica(t, r.World, func(c *Config) { c.Database = location })
		r.index()
		return r
	}
	r := &replica{World: newWorld(t)}
	name, _, _ := strings.Cut(location[strings.Index(location, "@/")+2:], "?")
	admin, err := sql.Open("pgx", strings.Replace(location, name, "postgres", 1))
	r.Must(err)
	defer admin.Close()
	run := func(text string) {
		_, err := admin.ExecContext(t.Context(), text)
		r.Must(err)
	}
	if !empty {
		start(r).store.Close()
	}
	run("CREATE DATABASE old_" + name + " TEMPLATE " + name)
	r = start(r)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(1)
	r.Relay()
	r.Brindle.Pass(1)
	r.index()
	if got := fetch[OneTransfer](r, firstDeposit[1]).Transfer; !got.Final {
		t.Fatalf("%+v", got)
	}
	run("DROP DATABASE " + name + " WITH (FORCE)")
	run("ALTER DATABASE old_" + name + " RENAME TO " + name)
	test(r)
}

func TestADenialIsNeverLag(t *testing.T) {
	t.Parallel()
	t.Run("the database went back", func(t *testing.T) {
		afterALoss(t, false, func(r *replica) {
			for range 20 { // The first requests use up the connections that broke.
				r.neverDenies(firstDeposit...)
			}
			for range 3 { // Brindle makes blocks, and Ashgrove's next is up to 12 s away.
				r.Brindle.Pass(1)
				r.try()
				r.neverDenies(firstDeposit...)
			}
			if got := fetch[OneTransfer](r, firstDeposit[1]).Transfer; !got.Final {
				t.Errorf("%+v", got)
			}
		})
	})
	t.Run("a shorter branch", func(t *testing.T) {
		r := startReplica(t)
		fork := r.Ashgrove.Tip().Number
		r.Ashgrove.Pass(2)
		r.index()
		r.Ashgrove.Rewind(fork)
		r.deposit(alice, carol, 5)
		r.index()
		r.neverDenies(firstDeposit...)
		fetch[OneTransfer](r, firstDeposit[1])
	})
	t.Run("a reorg that keeps the height", func(t *testing.T) {
		r := startReplica(t)
		fork := r.Ashgrove.Tip().Number
		r.Ashgrove.Pass(1)
		r.index()
		r.Ashgrove.Rewind(fork)
		r.deposit(alice, carol, 5)
		r.nodes[protocol.Ashgrove].height.Store(&r.Ashgrove.Tip().Header) // The node has it, and its announcement is on the way.
		r.neverDenies(firstDeposit[0])
	})
	t.Run("the first node lags", func(t *testing.T) {
		r := startReplica(t)
		r.index()
		r.deposit(alice, carol, 5)
		r.peer()
		r.neverDenies(firstDeposit[0])
	})
}

// A replica and one of its three nodes are cut off from the other two, or it lists only that node.
func TestAReplicaBesideACutOffNodeDeniesNothing(t *testing.T) {
	for name, peers := range map[string]int{"more than half": 2, "overdue": 0} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, func(c *Config) { c.Ashgrove = DefaultConfig().Ashgrove })
			var others []*node
			for range peers {
				others = append(others, r.peer())
			}
			r.index()
			r.refuses(firstDeposit[1], http.StatusNotFound, "No transfer has")
			for _, other := range others {
				other.silent.Store(true)
			}
			if peers == 0 {
				r.clock.Add(24)
			}
			for _, path := range append(firstDeposit, unknownTx) {
				r.refuses(path, http.StatusServiceUnavailable, name)
			}
			r.clock.Add(3)
			if r.try(); peers > 0 && !fetch[Status](r, "/v1/status").Behind {
				t.Error("it does not say that it is behind")
			}
		})
	}
}

func TestWhatALiarInventedGoesWithTheLiar(t *testing.T) {
	// The liar's branch releases a burn that was never paid, and runs 500 blocks ahead.
	lie := func(r *replica) (fork uint64) {
		burn(r.World, 900)
		r.index()
		fork = r.Ashgrove.Tip().Number
		r.Relay()
		r.Ashgrove.Pass(500)
		return fork
	}
	expectTruth := func(r *replica) {
		r.t.Helper()
		if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/1"); got.Transfer.Stage == transfer.Released || got.AsOf.Behind {
			r.t.Errorf("a burn that nobody has paid is %s, as of %+v", got.Transfer.Stage, got.AsOf)
		}
		fetch[OneTransfer](r, firstDeposit[1])
	}
	t.Run("it is removed", func(t *testing.T) {
		r := startReplica(t)
		fork := lie(r)
		r.index()
		r.Ashgrove.Rewind(fork)
		r = r.restart()
		r.deposit(alice, carol, 5)
		r.Ashgrove.Pass(99)
		r.index()
		expectTruth(r)
	})
	t.Run("it is outvoted", func(t *testing.T) {
		r := startReplica(t)
		fork := lie(r)
		r.index()
		liar := r.Ashgrove.Blocks
		r.Ashgrove.Rewind(fork)
		r.deposit(alice, carol, 5)
		r.Ashgrove.Pass(99)
		honest := r.peer()
		r.peer()
		r.Ashgrove.Blocks = liar
		r.nodes[protocol.Ashgrove].failover = honest
		r.clock.Add(1)
		r.index()
		expectTruth(r)
	})
	t.Run("its blocks are from the future", func(t *testing.T) {
		r := startReplica(t, func(c *Config) { c.Ashgrove = DefaultConfig().Ashgrove })
		lie(r)
		r.clock.Add(3)
		r.try()
		if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/1"); got.Transfer.Stage == transfer.Released || !got.AsOf.Behind {
			t.Errorf("a burn that nobody has paid is %s, as of %+v", got.Transfer.Stage, got.AsOf)
		}
	})
}

func TestAnOldHeadOfAnotherBranchTakesNothingBack(t *testing.T) {
	r := startReplica(t)
	tx := r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(1)
	r.index()
	r.nodes[protocol.Ashgrove].announced.Store(&ethrpc.Header{Number: r.Ashgrove.Tip().Number - 1, Time: uint64(r.clock.Load() - int64(2*time.Hour/time.Second))})
	if err := r.ledgers[protocol.Ashgrove].follow(t.Context()); err == nil || fetch[TransferPage](r, "/v1/transactions/"+tx).Transfers[0].Stage != transfer.Signing {
		t.Errorf("it followed the old head: %v", err)
	}
}

func TestADatabaseThatCameBackEmptyIsRebuilt(t *testing.T) {
	afterALoss(t, true, func(r *replica) {
		for range 50 {
			r.neverDenies(firstDeposit...)
			r.Ashgrove.Pass(1)
			r.Brindle.Pass(1)
			r.try()
		}
		fetch[OneTransfer](r, firstDeposit[1])
	})
}
