package api

import (
	"context"
	"database/sql"
	"errors"
	"net/http"
	"strings"
	"testing"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/database/databasetest"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestStatusesAndQuotesFollowTheFinalityTag(t *testing.T) {
	t.Parallel()
	r := newReplica(t, audittest.NewTagged(t, alice))
	r.Brindle.Pass(1)
	tx := r.deposit(alice, bob, 5)
	block := r.Ashgrove.Tip().Number
	expect := func(reason transfer.Reason, confirmations transfer.Progress) {
		t.Helper()
		r.index()
		if got := fetch[TransferPage](r, "/v1/transactions/"+tx).Transfers[0]; got.Reason != reason || got.Source.Confirmations != confirmations {
			t.Fatalf("it waits for %s, with %s confirmations", got.Reason, got.Source.Confirmations)
		}
	}
	r.Ashgrove.Pass(599)
	r.Ashgrove.Finalized = block - 1
	expect(transfer.ForDepth, transfer.Progress{Have: 600, Need: 601})
	const quote = "/v1/quote?direction=deposits&amount=5"
	if q := fetch[Quote](r, quote); q.FinalityTag != "finalized" || q.Confirmations != 601 || q.WouldExpire {
		t.Errorf("the quote is %+v", q)
	}

	r.Ashgrove.Finalized = block // The tag moves although there is no new block.
	expect(transfer.ForQuorum, transfer.Progress{Have: 600, Need: 600})
	r.Relay()

	// The tag stalls for longer than the three hours that a deposit has.
	for range 190 {
		r.Ashgrove.Wait(59)
		r.Ashgrove.Pass(1)
		r.clock.Store(int64(r.Ashgrove.Tip().Time))
		r.index()
	}
	r.Brindle.Pass(1)
	r.index()
	c := r.conditions(protocol.Deposits)
	c.stale, c.signing = nil, 5
	if q := fetch[Quote](r, quote); !q.WouldExpire || c.health().Reason != "finality" {
		t.Errorf("the quote is %+v, and the health %+v", q, c.health())
	}
	if q := fetch[Quote](r, quote+"&lifetime=86400"); q.WouldExpire || !q.Fits {
		t.Errorf("the quote for a day's lifetime is %+v", q)
	}
}

func TestAnEndIsAnnouncedWhenTheTagMovesOnAnIdleChain(t *testing.T) {
	t.Parallel()
	r, to := newReplica(t, audittest.NewTagged(t, alice)), newReceiver(t)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Finalized = r.Ashgrove.Tip().Number
	r.Relay()
	r.index()
	c := r.call(to).tell()
	to.expect("sent 5", "delivered 5")
	r.Brindle.Finalized = r.Brindle.Tip().Number
	r.index()
	c.tell()
	to.expect("sent 5", "delivered 5", "final 5")
}

// A rollup replaces its unsafe blocks in the same moment in which its tag passes them. The node has yet to announce that.
func TestATagOfAnotherBranchMakesNothingFinal(t *testing.T) {
	t.Parallel()
	r, to := newReplica(t, audittest.NewTagged(t, alice)), newReceiver(t)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Finalized = r.Ashgrove.Tip().Number
	fork := r.Brindle.Tip().Number
	r.Relay()
	r.index()
	c := r.call(to).tell()

	r.Brindle.Rewind(fork)
	r.Brindle.Pass(3)
	r.Brindle.Finalized = r.Brindle.Tip().Number
	_ = r.ledgers[protocol.Brindle].follow(t.Context())
	if got := fetch[OneTransfer](r, firstDeposit[1]).Transfer; got.Final {
		t.Errorf("a mint that the reorg undid is %s and final", got.Stage)
	}
	c.tell()
	to.expect("sent 5", "delivered 5")
	r.index()
	c.tell()
	to.expect("sent 5")
}

// The source makes no block while its tag moves, first to one deposit and then to the next. Nobody relays them.
func TestAWaitBeginsWhenTheTagMovesOnAnIdleChain(t *testing.T) {
	t.Parallel()
	r := newReplica(t, audittest.NewTagged(t, alice))
	r.deposit(alice, bob, 5)
	first := r.Ashgrove.Tip().Number
	r.deposit(alice, bob, 6)
	pass := func(seconds uint64) {
		r.Brindle.Wait(seconds - 1)
		r.Brindle.Pass(1)
		r.clock.Store(int64(r.Brindle.Tip().Time))
		r.index()
	}
	expect := func(waited float64) {
		t.Helper()
		if got := fetch[Status](r, "/v1/status").Deposits; got.OldestWaitingSeconds != waited || (got.Health == healthStalled) != (waited > 60) {
			t.Errorf("the health is %+v after %v s", got, waited)
		}
	}
	pass(1)
	pass(900)
	r.Ashgrove.Finalized = first
	pass(1)
	expect(1)
	pass(69)
	r.Ashgrove.Finalized++
	pass(1)
	expect(71)
}

// One replica has seen a reorg that the tag passed at once. The other's node is a moment behind.
func TestAReplicaOnAnOldBranchDoesNotEndAStreamForGood(t *testing.T) {
	t.Parallel()
	world := audittest.NewTagged(t, alice)
	world.Brindle.Pass(1)
	current, late := newReplica(t, world), newReplica(t, world)
	fork := world.Ashgrove.Tip().Number
	world.Ashgrove.Pass(4)
	late.see(protocol.Ashgrove)
	late.index()
	world.Ashgrove.Rewind(fork)
	current.deposit(alice, bob, 5)
	world.Ashgrove.Pass(1)
	world.Ashgrove.Finalized = world.Ashgrove.Tip().Number
	current.index()
	stream := subscriber{receiver: newReceiver(t)}
	stream.read(current, -1)

	late.refuses("/v1/events?after="+stream.id, http.StatusServiceUnavailable, "another branch")
	late.nodes[protocol.Ashgrove].Node = world.Ashgrove
	late.index()
	stream.read(late, -1)
}

// tagless is a node that refuses to give its tag.
type tagless struct{ ethrpc.Client }

func (tagless) HeaderByTag(context.Context, string) (ethrpc.Header, error) {
	return ethrpc.Header{}, errors.New("secret.example: rate limit")
}

// The destination idles, and nobody relays. Its nodes still give their head.
func TestAReplicaThatCannotReadATagIsNotHealthy(t *testing.T) {
	t.Parallel()
	r := newReplica(t, audittest.NewTagged(t, alice))
	r.Brindle.Pass(2)
	r.deposit(alice, bob, 5)
	r.Ashgrove.Finalized = r.Ashgrove.Tip().Number
	r.clock.Store(int64(r.Ashgrove.Tip().Time))
	r.index()
	ledger := r.ledgers[protocol.Brindle]
	sound := ledger.indexer
	ledger.indexer = index.NewIndexer(r.store, audittest.Deployment, protocol.Brindle, ethrpc.NewQuorum(tagless{r.Brindle}))
	r.clock.Add(70)
	r.try()
	r.measure(t.Context())
	if got := fetch[Status](r, "/v1/status"); got.Reason != "stale" || strings.Contains(got.Explanation, "secret") {
		t.Errorf("the health is %+v, and behind is %t", got.Health, got.Behind)
	}
	ledger.indexer = sound
	r.index()
	if got := fetch[Status](r, "/v1/status"); got.Reason == "stale" || got.OldestWaitingSeconds < 70 {
		t.Errorf("once it can, the health is %+v, and behind is %t", got.Health, got.Behind)
	}
}

// The tag passes a deposit at some moment of 15 minutes in which the replica does not look.
func TestAWaitOfUnknownLengthIsNeitherOKNorAStall(t *testing.T) {
	for name, c := range map[string]struct{ isNew, hasBlock bool }{"the index is new": {true, false}, "the source idles": {}, "it makes a block": {false, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newReplica(t, audittest.NewTagged(t, alice))
			pass := func(seconds uint64) Health {
				r.Brindle.Wait(seconds - 1)
				r.Brindle.Pass(1)
				r.clock.Store(int64(r.Brindle.Tip().Time))
				r.index()
				return fetch[Status](r, "/v1/status").Deposits
			}
			if r.deposit(alice, bob, 5); !c.isNew {
				pass(1)
			}
			if r.Ashgrove.Finalized = r.Ashgrove.Tip().Number; c.hasBlock {
				r.Ashgrove.Wait(895)
				r.Ashgrove.Pass(1)
			}
			for _, seconds := range []uint64{900, 59} {
				if got := pass(seconds); got.Health != healthDegraded || got.Reason != "stale" || got.OldestWaitingSeconds > 59 {
					t.Errorf("the health is %+v", got)
				}
			}
			if got := pass(2); got.Health != healthStalled || got.OldestWaitingSeconds < 61 {
				t.Errorf("a minute after it saw the tag, the health is %+v", got)
			}
		})
	}
}

// The tag reaches a deposit 15 minutes after the source's last block, and then the database comes back empty.
func TestARebuiltIndexCallsNoShortWaitAStall(t *testing.T) {
	t.Parallel()
	location := databasetest.Postgres(t)
	r := newReplica(t, audittest.NewTagged(t, alice), func(c *Config) { c.Database = location })
	pass := func(seconds uint64) {
		r.Brindle.Wait(seconds - 1)
		r.Brindle.Pass(1)
		r.clock.Store(int64(r.Brindle.Tip().Time))
		r.try()
	}
	r.deposit(alice, bob, 5)
	pass(1)
	pass(900)
	r.Ashgrove.Finalized = r.Ashgrove.Tip().Number
	pass(1)

	name, _, _ := strings.Cut(location[strings.Index(location, "@/")+2:], "?")
	admin, err := sql.Open("pgx", strings.Replace(location, name, "postgres", 1))
	r.Must(err)
	defer admin.Close()
	for _, text := range []string{"DROP DATABASE " + name + " WITH (FORCE)", "CREATE DATABASE " + name} {
		_, err := admin.ExecContext(t.Context(), text)
		r.Must(err)
	}
	for range 20 { // The first steps use up the connections that broke.
		pass(1)
		r.measure(t.Context())
	}
	if got := fetch[Status](r, "/v1/status").Deposits; r.store.Losses() == 0 || got.Health == healthStalled {
		t.Errorf("21 s after it became final, and after %d losses, the health is %+v", r.store.Losses(), got)
	}
	pass(61)
	r.index()
	if got := fetch[Status](r, "/v1/status").Deposits; got.Health != healthStalled {
		t.Errorf("a minute later, the health is %+v", got)
	}
}

// balanced is a load balancer that sends requests for a tag to one node, and all others to another.
type balanced struct {
	ethrpc.Client
	tags ethrpc.Client
}

func (b balanced) HeaderByTag(ctx context.Context, tag string) (ethrpc.Header, error) {
	return b.tags.HeaderByTag(ctx, tag)
}

// This is TestATagOfAnotherBranchMakesNothingFinal with three nodes that have yet to see the reorg. One is a load balancer, and
// takes the tag from a node that has.
func TestATagOfAnotherBranchMakesNothingFinalBehindALoadBalancer(t *testing.T) {
	t.Parallel()
	r := newReplica(t, audittest.NewTagged(t, alice))
	r.deposit(alice, bob, 5)
	r.Ashgrove.Finalized = r.Ashgrove.Tip().Number
	fork := r.Brindle.Tip().Number
	r.Relay()
	r.index()
	r.see(protocol.Brindle)
	ledger, late := r.ledgers[protocol.Brindle], r.nodes[protocol.Brindle]
	r.listNodes(protocol.Brindle, balanced{late, r.Brindle}, late, late)

	r.Brindle.Rewind(fork)
	r.Brindle.Pass(3)
	r.Brindle.Finalized = r.Brindle.Tip().Number
	_ = ledger.follow(t.Context())
	if got := fetch[OneTransfer](r, firstDeposit[1]).Transfer; got.Final {
		t.Errorf("a mint that the reorg undid is %s and final", got.Stage)
	}
}
