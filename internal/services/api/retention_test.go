package api

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
)

func withRetention(c *Config) { c.Retention.Duration = time.Minute }

// outlive lets all blocks so far be final for longer than the retention, and prunes.
func (r *replica) outlive() {
	r.wait(8)
	r.Ashgrove.Wait(100)
	r.Ashgrove.Pass(listEvery + 4)
	r.Brindle.Pass(listEvery + 4)
	r.clock.Store(int64(r.Brindle.Tip().Time))
	r.index()
	r.Must(r.prune(r.t.Context()))
}

func TestAnswersSayWhenTheyReachBeyondTheRetention(t *testing.T) {
	r := startReplica(t, withRetention)
	pruned, block := r.deposit(alice, bob, 1), r.Ashgrove.Tip().Header
	r.Relay()
	r.depositMany(100, common.Hash{})
	halfDelivered := r.Ashgrove.Tip().Hash.Hex()
	r.Must(r.Deliver(protocol.Deposits, r.Waiting(protocol.Deposits)[:90]...))
	if r.index(); !fetch[TransferPage](r, "/v1/transactions/"+pruned).PrunedBefore.IsZero() {
		t.Error("a whole index speaks of pruning")
	}
	r.outlive()
	r.deposit(bob, bob, 2)
	recent := r.deposit(bob, bob, 3)
	r.index()

	r.refuses("/v1/transfers/deposits/0/1", http.StatusGone, "beyond this replica's retention")
	r.refuses("/v1/transfers/deposits/0/200", http.StatusNotFound, "no transfer")
	r.refuses("/v1/events?after="+index.Beginning(r.contracts).String(), http.StatusGone, "beyond this replica's retention")
	r.refuses("/v1/transactions/"+pruned, http.StatusNotFound, "unless it ended before") // The nodes have forgotten it too.
	r.nodes[protocol.Ashgrove].isDown.Store(true)
	r.refuses("/v1/transactions/"+pruned, http.StatusServiceUnavailable, "whether it has pruned one")
	r.nodes[protocol.Ashgrove].isDown.Store(false)
	r.nodes[protocol.Ashgrove].outcomes.Store(block.Hash, ethrpc.Receipt{Block: block.Number, BlockHash: block.Hash, Succeeded: true})
	r.refuses("/v1/transactions/"+pruned, http.StatusGone, "beyond this replica's retention")

	if body := r.request("/v1/transactions/" + pruned).Body.String(); !strings.Contains(body, `"pruned_before":`) {
		t.Errorf("a client cannot tell this from a reorg: %s", body)
	}

	for path, mayLack := range map[string]bool{
		"transactions/" + halfDelivered: true, "transfers?sender=" + alice.Hex(): true, "transfers?sender=" + carol.Hex(): true, "transfers?limit=3": true,
		"transactions/" + recent: false, "transfers?limit=2": false,
	} {
		if said := !fetch[TransferPage](r, "/v1/"+path).PrunedBefore.IsZero(); said != mayLack {
			t.Errorf("%s has pruned_before: %t", path, said)
		}
	}
}

func TestARetentionLosesNoWebhookAnEventInSilence(t *testing.T) {
	r, to := startReplica(t, withRetention), newReceiver(t)
	r.index()
	r.call(to).tell().save()
	r.deposit(alice, bob, 1)
	r.Relay()
	r.outlive()
	r = r.restart()
	r.index()
	r.call(to).tell().save()
	to.expect("sent 1", "delivered 1", "final 1")

	// It is left out of the configuration for a while.
	r = r.restart()
	r.deposit(alice, bob, 2)
	r.Relay()
	r.outlive()
	back := r.call(to)
	if _, err := back.step(); !errors.Is(err, errEventsPruned) {
		t.Errorf("its return gives %v", err)
	}

	renamed := newReceiver(t)
	renamed.hook.Name = "renamed"
	r.deposit(alice, bob, 3)
	r.index()
	r.call(renamed).tell()
	renamed.expect("sent 3")
}

// The SDK gives up on a transaction whose page has pruned_before and lacks its orders.
func TestNothingOfAPendingTransactionIsCalledPruned(t *testing.T) {
	r := startReplica(t, withRetention)
	r.deposit(alice, bob, 1)
	r.Relay()
	r.outlive()
	pending := common.Hash{1}
	r.nodes[protocol.Ashgrove].outcomes.Store(pending, nil)
	if page := fetch[TransferPage](r, "/v1/transactions/"+pending.Hex()); len(page.Transfers) != 1 || !page.PrunedBefore.IsZero() {
		t.Errorf("%d transfers, pruned before %s", len(page.Transfers), page.PrunedBefore)
	}
}
