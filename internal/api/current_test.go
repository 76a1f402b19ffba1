package api

import (
	"context"
	"database/sql"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/ethrpc"
	"trestle.example/trestle/internal/evmtest"
	"trestle.example/trestle/internal/feed"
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
		_ = ledger.follow(context.Background()) // A fuzz target may not ask for the test's.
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
			r.listThrice(protocol.Brindle)
			r.index()
			r.whileWaiting(func() { r.refuses(firstDeposit[1], http.StatusNotFound, "There is no transfer") }, func() {
				r.Ashgrove.Pass(1)
				for _, other := range others {
					other.Blocks = r.Ashgrove.Blocks
					other.announce()
				}
				r.index()
			})
			r.clock.Store(int64(r.Ashgrove.Tip().Time))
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

func TestOneLiarOfThreeCannotHaveABurnCalledPaid(t *testing.T) {
	for name, underTrueHash := range map[string]bool{"it invents blocks": false, "it invents what a true block holds": true} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			burn(r.World, 900)
			r.index()
			fork := r.Ashgrove.Tip().Number
			r.Relay()
			r.Ashgrove.Pass(4)
			lie := r.Ashgrove.Blocks
			if r.Ashgrove.Rewind(fork); underTrueHash {
				r.Ashgrove.Pass(5)
			}
			honest := r.peer()
			r.peer()
			r.Ashgrove.Blocks = lie
			for number := fork + 1; underTrueHash && number <= r.Ashgrove.Tip().Number; number++ {
				block := r.Ashgrove.At(number)
				block.Header = honest.At(number).Header
				for i := range block.Logs {
					block.Logs[i].BlockHash = block.Hash
				}
			}
			r.clock.Add(3)
			r.try()
			if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/1").Transfer; got.Stage == transfer.Released {
				t.Errorf("a burn that nobody has paid is released, and final is %t", got.Final)
			}
		})
	}
}

func TestAReplicaIsBehindWhileMostOfItsNodesLag(t *testing.T) {
	r := startReplica(t)
	r.peer()
	r.peer()
	r.index()
	r.Ashgrove.Wait(11)
	r.deposit(alice, bob, 5)
	r.clock.Add(12)
	if r.try(); !fetch[Status](r, "/v1/status").Behind {
		t.Error("it lacks the newest block, and does not say so")
	}
	r.neverDenies(firstDeposit...)
}

func TestAReplicaThatIsCutOffWithOneNodeReportsNoStall(t *testing.T) {
	r := startReplica(t)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Pass(1)
	var others [2]*node
	for i := range others {
		others[i] = &node{Node: r.Brindle}
		others[i].announce()
		r.nodes[protocol.Brindle].peers = append(r.nodes[protocol.Brindle].peers, asked{others[i]})
	}
	r.index()
	for _, other := range others {
		other.silent.Store(true)
	}
	r.clock.Add(90)
	r.try()
	r.measure(t.Context())
	if got := fetch[Status](r, "/v1/status"); got.Health.Health != healthDegraded || got.Reason != "stale" {
		t.Errorf("it cannot see whether the deposit was minted, and says %+v", got.Health)
	}
}

func TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault(t *testing.T) {
	r := startReplica(t)
	tx := r.deposit(alice, bob, 50_000)
	r.Ashgrove.Pass(3)
	r.Relay()
	r.index()
	paths := []string{"/v1/transactions/" + tx, "/v1/transfers/deposits/2/1", "/v1/transfers?sender=" + alice.Hex()}
	r.Ashgrove.Shorten(3)
	r.index()
	for _, path := range paths {
		r.refuses(path, http.StatusServiceUnavailable, "or an equal transfer")
	}
	r.Ashgrove.Pass(2)
	r.index()
	if got := fetch[OneTransfer](r, paths[1]).Transfer; got.Stage != transfer.Minted {
		t.Errorf("once the branch has grown, it is %s", got.Stage)
	}
}

// A node that is cut off looks like a block that is late, until the block is overdue.
func TestALoneNodeThatWasJustCutOffDeniesNothing(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Ashgrove = DefaultConfig().Ashgrove })
	r.listThrice(protocol.Brindle)
	r.index()
	r.see(protocol.Ashgrove)
	tx := r.deposit(alice, bob, 5)
	r.index()
	var requests sync.WaitGroup
	for _, path := range append(firstDeposit, "/v1/transactions/"+tx) {
		requests.Go(func() { r.refuses(path, http.StatusServiceUnavailable, "no new block") })
	}
	requests.Wait()
}

func TestNodesThatWereAllJustCutOffDenyNothing(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Ashgrove = DefaultConfig().Ashgrove })
	r.listThrice(protocol.Sides[:]...)
	r.index()
	r.see(protocol.Ashgrove)
	tx := r.deposit(alice, bob, 5)
	r.index()
	for _, path := range append(firstDeposit, "/v1/transactions/"+tx) {
		r.refuses(path, http.StatusServiceUnavailable, "Nothing was found so far, but this replica cannot be sure: its nodes of Ashgrove have shown no new block")
	}
}

// Nodes that lag get new blocks too, and a slow clock makes old blocks look new.
func TestOnlyABlockThatWasMadeAfterTheRequestAllowsADenial(t *testing.T) {
	for name, c := range map[string]struct {
		slowBy int64
		lag    bool
	}{"the nodes lag": {0, true}, "the clock is slow": {20, false}, "both": {20, true}} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			r.listThrice(protocol.Sides[:]...)
			r.Ashgrove.Pass(5)
			r.deposit(alice, bob, 5)
			blocks := r.Ashgrove.Blocks
			r.clock.Store(int64(r.Ashgrove.Tip().Time) - c.slowBy)
			for i := 0; name == "both" && i < 5; i++ {
				tally := r.tallies[protocol.Ashgrove]
				tally.feeds = append(tally.feeds, feedState{SignerHealth: SignerHealth{HeardAt: r.now()}, height: r.Ashgrove.Tip().Number})
			}
			r.Ashgrove.Blocks = blocks[:len(blocks)-3]
			r.index()
			r.whileWaiting(func() {
				if reply := r.request(firstDeposit[1]); reply.Code != http.StatusOK {
					t.Errorf("a deposit that was in a block is %d %s", reply.Code, reply.Body)
				}
			}, func() {
				if c.lag {
					r.Ashgrove.Blocks = blocks[:len(blocks)-1]
					r.index()
					time.Sleep(50 * time.Millisecond) // A wrong answer needs a moment.
				}
				r.Ashgrove.Blocks = blocks
				r.Ashgrove.Pass(1)
				r.index()
			})
		})
	}
}

// The case "both" above, with signers that are down, or whose nodes lag too.
func TestASlowClockDoesNotHideTheNodesLagWithoutSigners(t *testing.T) {
	for _, heard := range []int{0, 2, 3} {
		t.Run(fmt.Sprint(heard, " are heard"), func(t *testing.T) {
			r := startReplica(t, signersAheadBy(t, 22*time.Second, heard))
			r.listThrice(protocol.Sides[:]...)
			r.Ashgrove.Pass(5)
			r.deposit(alice, bob, 5)
			blocks := r.Ashgrove.Blocks
			r.clock.Store(int64(r.Ashgrove.Tip().Time) - 20)
			r.Ashgrove.Blocks = blocks[:len(blocks)-3]
			r.index()
			r.readTime(t.Context())
			r.blockWait = time.Second
			answered := make(chan *httptest.ResponseRecorder, 1)
			go func() { answered <- r.request(firstDeposit[1]) }()
			for r.waiting() == 0 && len(answered) == 0 {
				time.Sleep(time.Millisecond)
			}
			r.readTime(t.Context())
			time.Sleep(r.blockWait / 4) // It has given up on the signers.
			r.Ashgrove.Blocks = blocks[:len(blocks)-1]
			r.index()
			if reply := <-answered; reply.Code != http.StatusServiceUnavailable {
				t.Errorf("a deposit that was in a block is %d %s", reply.Code, reply.Body)
			}
		})
	}
}

// The machine, with its clocks and its nodes, is suspended for 22 s just after the signers have confirmed the time.
func TestADenialNeedsTheTimeToBeConfirmedAfterTheRequest(t *testing.T) {
	r := startReplica(t, signersAheadBy(t, 22*time.Second, 3))
	r.listThrice(protocol.Sides[:]...)
	r.Ashgrove.Pass(5)
	r.deposit(alice, bob, 5)
	blocks := r.Ashgrove.Blocks
	r.clock.Store(int64(r.Ashgrove.Tip().Time) - 20)
	r.Ashgrove.Blocks = blocks[:len(blocks)-3]
	r.index()
	r.timed.Store(&timeReading{Lead: feed.Lead{IsWitnessed: true}, at: r.now()})
	r.whileWaiting(func() {
		if reply := r.request(firstDeposit[1]); reply.Code == http.StatusNotFound {
			t.Errorf("a deposit that was in a block is %d %s", reply.Code, reply.Body)
		}
	}, func() {
		r.Ashgrove.Blocks = blocks[:len(blocks)-1]
		r.index()
		time.Sleep(100 * time.Millisecond) // A wrong answer needs a moment.
		r.readTime(t.Context())
		r.Ashgrove.Blocks = blocks
		r.Ashgrove.Pass(1)
		r.index()
	})
}

// The clock is 22 s slow at the request, and is set right before the signers are next asked. Ashgrove's nodes are catching up.
func TestAClockThatIsSetDuringARequestHidesNoLag(t *testing.T) {
	r := startReplica(t, signersAheadBy(t, 0, 3))
	r.listThrice(protocol.Sides[:]...)
	r.Ashgrove.Pass(5)
	r.deposit(alice, bob, 5)
	blocks := r.Ashgrove.Blocks
	r.clock.Store(int64(r.Ashgrove.Tip().Time) - 20)
	r.Ashgrove.Blocks = blocks[:len(blocks)-3]
	r.index()
	r.whileWaiting(func() {
		if reply := r.request(firstDeposit[1]); reply.Code != http.StatusOK {
			t.Errorf("a deposit that was in a block is %d %s", reply.Code, reply.Body)
		}
	}, func() {
		r.clock.Add(22)
		r.Brindle.MinePending(uint64(r.now().Unix()))
		r.index()
		for tries := 0; !r.lead().IsWitnessed && tries < 10; tries++ { // A feed that takes 2 s counts as down.
			r.readTime(t.Context())
		}
		r.Ashgrove.Blocks = blocks[:len(blocks)-1]
		r.index()
		time.Sleep(200 * time.Millisecond) // A wrong answer needs a moment.
		r.Ashgrove.Blocks = blocks
		r.Ashgrove.Pass(3) // The last is from after the request.
		r.Brindle.MinePending(r.Ashgrove.Tip().Time)
		r.index()
	})
}

// signersAheadBy lists five signers, of which some answer.
func signersAheadBy(t *testing.T, lead time.Duration, heard int) func(*Config) {
	return func(c *Config) {
		c.Signers = []string{"unused:1", "unused:2", "unused:3", "unused:4", "unused:5"}
		for i := range heard {
			signer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Date", time.Now().Add(lead).UTC().Format(http.TimeFormat))
			}))
			t.Cleanup(signer.Close)
			c.Signers[i] = signer.URL
		}
	}
}

func TestASlowClockDoesNotHideThatAReplicaIsBehind(t *testing.T) {
	for heard, isBehind := range map[int]bool{2: false, 3: true} { // Two may be lying.
		t.Run(fmt.Sprint(heard, " are heard"), func(t *testing.T) {
			r := startReplica(t, signersAheadBy(t, 2*time.Hour, heard))
			r.index()
			r.clock.Store(int64(min(r.Ashgrove.Tip().Time, r.Brindle.Tip().Time)))
			for tries := 0; !r.lead().IsWitnessed && tries < 10; tries++ { // A feed that takes 2 s counts as down.
				r.readTime(t.Context())
			}
			if (r.behind() != nil) != isBehind {
				t.Errorf("it says %v", r.behind())
			}
		})
	}
}

func TestOneClientsDenialsLeaveRoomForOthers(t *testing.T) {
	r := startReplica(t, func(c *Config) { c.Limits.ClientHeader = "X-Forwarded-For" })
	r.index()
	r.blockWait = blockWait
	const flood = 300
	stranger, other := make(chan int, flood), make(chan int, 1)
	ask := func(client string, codes chan<- int) {
		request, reply := httptest.NewRequest(http.MethodGet, firstDeposit[1], nil), httptest.NewRecorder()
		request.Header.Set("X-Forwarded-For", client)
		r.handler.ServeHTTP(reply, request)
		codes <- reply.Code
	}
	for range flood {
		go ask("192.0.2.1", stranger)
	}
	for r.waiting()+len(stranger) < flood {
		time.Sleep(time.Millisecond)
	}
	held := r.waiting()
	go ask("192.0.2.2", other)
	for r.waiting()+len(other) == held {
		time.Sleep(time.Millisecond)
	}
	r.Ashgrove.Pass(1)
	r.index()
	if code := <-other; held > maxWaiting/8 || code != http.StatusNotFound {
		t.Errorf("one client had %d requests waiting, and another got %d", held, code)
	}
	for range flood {
		<-stranger
	}
	if left := r.waiting(); left != 0 {
		t.Errorf("%d slots were not given back", left)
	}
}

// No hash in the bridge's state covers the transaction that a log names.
func TestOneLiarOfThreeCannotRenameATransaction(t *testing.T) {
	r := startReplica(t)
	tx := r.deposit(alice, bob, 5)
	r.peer()
	r.peer()
	r.Ashgrove.Alter = func(log *types.Log) { log.TxHash[0]++ }
	r.index()
	if got := fetch[OneTransfer](r, firstDeposit[1]).Transfer.Source.Hash; got.Hex() != tx {
		t.Error("the deposit is shown under another transaction")
	}
}

func TestOneLiarOfThreeCannotHaveATransactionCalledFailed(t *testing.T) {
	r := startReplica(t)
	tx, block := common.Hash{7}, r.Ashgrove.Tip()
	r.peer().outcomes.Store(tx, nil)
	r.peer().outcomes.Store(tx, nil)
	r.index()
	r.nodes[protocol.Ashgrove].outcomes.Store(tx, ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash})
	if got := fetch[TransferPage](r, "/v1/transactions/"+tx.Hex()).Transfers[0]; got.Stage == transfer.Failed {
		t.Error("a transaction that is waiting for a block is called failed")
	}
}

func TestOneLiarOfThreeCannotKeepAReplicaBehind(t *testing.T) {
	for name, lead := range map[string]uint64{"the next block": 1, "a far block": 1000} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			r.listThrice(protocol.Brindle)
			liar := &boaster{asked: asked{r.nodes[protocol.Ashgrove]}}
			r.nodes[protocol.Ashgrove].peers = []ethrpc.Client{asked{r.nodes[protocol.Ashgrove]}, liar}
			for block := range 81 { // It outlasts distrustFor.
				mine := func() {
					r.Ashgrove.Wait(11)
					r.Ashgrove.Pass(1)
					tip := r.Ashgrove.Tip()
					liar.head.Store(&ethrpc.Header{Number: tip.Number + lead, Hash: common.Hash{byte(block), 1}, Parent: tip.Hash, Time: tip.Time + 3})
					r.clock.Store(int64(tip.Time))
					r.try()
				}
				if block <= 2 {
					mine()
				} else {
					r.whileWaiting(func() { r.refuses(firstDeposit[1], http.StatusNotFound, "There is no transfer") }, mine)
				}
			}
		})
	}
}

// boaster is a node that has the ledger, and invents a block after it.
type boaster struct {
	asked
	head atomic.Pointer[ethrpc.Header]
}

func (b *boaster) Head(context.Context) (ethrpc.Header, error) { return *b.head.Load(), nil }

func (b *boaster) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if head := b.head.Load(); number == head.Number {
		return *head, nil
	}
	return b.asked.HeaderByNumber(ctx, number)
}
