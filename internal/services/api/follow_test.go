package api

import (
	"context"
	"database/sql"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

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

// afterALoss has a replica on PostgreSQL index a deposit to its end. Then, while the replica runs on, its database comes
// back as it was before the deposit, or empty.
func afterALoss(t *testing.T, empty bool, test func(*replica), before ...func(*replica)) {
	t.Parallel()
	location := databasetest.Postgres(t)
	start := func(r *replica) *replica {
		r = newReplica(t, r.World, func(c *Config) { c.Database = location })
		r.index()
		return r
	}
	r := &replica{World: newWorld(t), t: t}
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
	for _, prepare := range before {
		prepare(r)
	}
	run("DROP DATABASE " + name + " WITH (FORCE)")
	run("ALTER DATABASE old_" + name + " RENAME TO " + name)
	test(r)
}

func TestADatabaseThatWentBackDeniesNothing(t *testing.T) {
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
			r.t.Errorf("%+v", got)
		}
	})
}

// The index may never see the block that the stream is in, nor so the reorg that replaces it. Only resuming checks for that.
func TestAStreamThatSleptThroughALossEnds(t *testing.T) {
	var stream *listener
	afterALoss(t, false, func(r *replica) {
		for r.store.Losses() == 0 {
			r.measure(t.Context())
		}
		r.deposit(alice, bob, 6)
		r.index()
		<-r.streamReads
		for stream.lines.Scan() {
			if strings.HasPrefix(stream.lines.Text(), "data:") {
				t.Fatal("the stream goes on")
			}
		}
	}, func(r *replica) {
		r.stopFanOut()
		r.streamReads <- struct{}{}
		stream = listen(t, r.url+"/v1/events", "")
	})
}

func TestAReplicaFollowsAReorgThatGainsNoHeight(t *testing.T) {
	for name, lost := range map[string]int{"a shorter branch": 2, "the same height": 1} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			fork := r.Ashgrove.Tip().Number
			r.Ashgrove.Pass(lost)
			r.index()
			r.Ashgrove.Rewind(fork)
			r.deposit(alice, carol, 5)
			r.index()
			if got := fetch[OneTransfer](r, firstDeposit[1]).AsOf; got.AshgroveHash != r.Ashgrove.Tip().Hash {
				t.Errorf("it answers as of %+v", got)
			}
		})
	}
}

// Two of three nodes are cut off, or lag. The replica stays at their block, says so, and gives up once that is too old.
func TestAReplicaGoesNoFurtherThanMostOfItsNodes(t *testing.T) {
	for name, areDown := range map[string]bool{"they lag": false, "they are down": true} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t, defaultAges)
			r.wait(4)
			others, shared := r.peer(), r.Ashgrove.Tip().Hash
			r.listNodes(protocol.Ashgrove, r.nodes[protocol.Ashgrove], others, others)
			others.isDown.Store(areDown)
			r.deposit(alice, bob, 5)
			r.try()
			if code, asOf := r.asOfAny(firstDeposit[1]); code != http.StatusNotFound || asOf.AshgroveHash != shared {
				t.Errorf("it gives %d as of %+v", code, asOf)
			}
			r.refuses(withMinBlock(firstDeposit[1], transfer.MinBlockOn(protocol.Ashgrove, r.Ashgrove.Tip().Number)), http.StatusServiceUnavailable, "the request needs")
			r.Brindle.Pass(41)
			r.setClock()
			r.try()
			r.refuses(firstDeposit[1], http.StatusServiceUnavailable, "its newest block of Ashgrove dates from")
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
		r.Ashgrove.Blocks = liar
		r.listNodes(protocol.Ashgrove, r.nodes[protocol.Ashgrove], honest, honest)
		r.clock.Add(1)
		r.index()
		expectTruth(r)
	})
	t.Run("its blocks are from the future", func(t *testing.T) {
		r := startReplica(t, func(c *Config) { c.Ashgrove = DefaultConfig().Ashgrove })
		r.wait(4)
		fork := lie(r)
		r.clock.Add(3)
		r.try()
		if got := fetch[OneTransfer](r, "/v1/transfers/payouts/0/1"); got.Transfer.Stage == transfer.Released || got.AsOf.Ashgrove != fork {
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
			r.listNodes(protocol.Ashgrove, r.nodes[protocol.Ashgrove], honest, honest)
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

// No hash in the bridge's state covers the transaction that a log names.
func TestOneLiarOfThreeCannotRenameATransaction(t *testing.T) {
	r := startReplica(t)
	tx := r.deposit(alice, bob, 5)
	r.listNodes(protocol.Ashgrove, r.nodes[protocol.Ashgrove], r.peer(), r.peer())
	r.Ashgrove.Alter = func(log *types.Log) { log.TxHash[0]++ }
	r.index()
	if got := fetch[OneTransfer](r, firstDeposit[1]).Transfer.Source.Hash; got.Hex() != tx {
		t.Error("the deposit is shown under another transaction")
	}
}

func TestOneLiarOfThreeCannotKeepAReplicaBehind(t *testing.T) {
	for name, lead := range map[string]uint64{"the next block": 1, "a far block": 1000} {
		t.Run(name, func(t *testing.T) {
			r := startReplica(t)
			sound := r.nodes[protocol.Ashgrove]
			liar := &boaster{node: sound}
			r.listNodes(protocol.Ashgrove, liar, sound, sound)
			for block := range 20 {
				r.Ashgrove.Wait(11)
				r.Ashgrove.Pass(1)
				tip := r.Ashgrove.Tip()
				liar.head.Store(&ethrpc.Header{Number: tip.Number + lead, Hash: common.Hash{byte(block), 1}, Parent: tip.Hash, Time: tip.Time + 3})
				r.clock.Store(int64(tip.Time))
				r.index()
				if code, asOf := r.asOfAny(firstDeposit[1]); code != http.StatusNotFound || asOf.AshgroveHash != tip.Hash {
					t.Fatalf("at block %d it gives %d as of %+v", tip.Number, code, asOf)
				}
			}
		})
	}
}

// boaster is a node that has the ledger, and invents a block after it.
type boaster struct {
	*node
	head atomic.Pointer[ethrpc.Header]
}

func (b *boaster) Head(context.Context) (ethrpc.Header, error) { return *b.head.Load(), nil }

func (b *boaster) HeaderByNumber(ctx context.Context, number uint64) (ethrpc.Header, error) {
	if head := b.head.Load(); number == head.Number {
		return *head, nil
	}
	return b.node.HeaderByNumber(ctx, number)
}
