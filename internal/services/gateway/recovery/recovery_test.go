package recovery_test

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/engine/reading"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/gatewaytest"
	"trestle.example/trestle/internal/services/gateway/recovery"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/internal/tools/audit/audittest"
	"trestle.example/trestle/protocol"
)

const dollar = protocol.Unit

var shop = common.Address{7}

type world struct {
	*testing.T
	*gatewaytest.Ledgers
}

func inWorld(t *testing.T, test func(world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(world{t, gatewaytest.Run(t, gatewaytest.Treasury.Address(), customer.Address())})
	})
}

func (w world) start(folder string) *gatewaytest.Payer { return w.StartPayer(w.T, folder, dollar) }

// alike returns two payments of each queue, which only their keys tell apart. Together they pay 2 dollars and 4 backed tokens.
func alike(name string) (all []store.Submission) {
	for _, queue := range []store.Queue{store.Deposits, store.Burns, store.Instant} {
		all = append(all, gatewaytest.Payments(name, 2, queue, shop, dollar)...)
	}
	return all
}

func (w world) halt(isHalted bool) {
	for _, side := range protocol.Sides {
		w.Halt(side, isHalted)
	}
}

// intoMempool halts the ledgers, and has some payments sent to them.
func (w world) intoMempool(p *gatewaytest.Payer, some []store.Submission) {
	w.halt(true)
	p.Accept(some...)
	p.Await(payments.Sending, "", some...)
	time.Sleep(time.Second)
}

func (w world) recover(db *store.Store) (string, error) {
	return w.recoverWith(db, recovery.Config{PayQueued: true})
}

func (w world) recoverWith(db *store.Store, config recovery.Config) (string, error) {
	var said strings.Builder
	ctx, cancel := context.WithTimeout(w.Context(), 3*time.Minute)
	defer cancel()
	c, _ := w.Connect()
	defer c.Close()
	config.Client, config.Key, config.Store, config.Out = c, gatewaytest.Treasury, db, io.MultiWriter(&said, w.Output())
	err := recovery.Run(ctx, config)
	return said.String(), err
}

func (w world) expectStale(p *gatewaytest.Payer) {
	w.Helper()
	time.Sleep(2 * gatewaytest.AshgroveBlockTime)
	if _, err := p.Store.Accept(w.Context(), alike("refused")); !errors.Is(err, store.ErrStale) {
		w.Fatalf("the old database answers %v", err)
	}
}

// backUpQueued returns the folders of a new database in which some payments are queued, and of a copy.
func (w world) backUpQueued(queued ...[]store.Submission) (live, backup string) {
	live = w.TempDir()
	db := w.OpenStore(w.T, live)
	must.Get(db.Accept(w.Context(), slices.Concat(queued...)))
	db.Close()
	return live, w.copyOf(live)
}

// copyOf is like a snapshot of a disk, which nothing in it gives away.
func (w world) copyOf(folder string) string {
	backup := w.TempDir()
	must.NoError(w, os.CopyFS(backup, os.DirFS(folder)))
	const stamp = "/gateway.db-stamp"
	must.NoError(w, errors.Join(os.Remove(backup+stamp), os.Link(folder+stamp, backup+stamp)))
	return backup
}

func pay(p *gatewaytest.Payer, groups ...[]store.Submission) {
	p.Accept(slices.Concat(groups...)...)
	p.Await(payments.Succeeded, "", slices.Concat(groups...)...)
}

func TestAnOldCopyPaysNothingTwice(t *testing.T) {
	inWorld(t, func(w world) {
		live := w.TempDir()
		ended, sealed, queued, lost, pending := alike("ended"), alike("sealed"), alike("queued"), alike("lost"), alike("pending")
		queued[0].Request.LedgerReference = "invoice 1"
		p := w.start(live)
		pay(p, ended)
		w.intoMempool(p, sealed)
		p.Cut(time.Hour)
		p.Accept(queued...)
		p.Kill()
		backup := w.copyOf(live)

		w.halt(false)
		p = w.start(live)
		pay(p, sealed, queued, lost)
		w.intoMempool(p, pending)
		p.Kill()

		p = w.start(backup)
		w.expectStale(p)
		p.Cut(time.Minute)
		time.AfterFunc(3*time.Second, func() { w.halt(false) })
		must.Get(w.recover(p.Store))
		if _, err := p.Store.Cancel(w.Context(), store.IDOf(queued[0].Key)); !errors.Is(err, store.ErrNotCancellable) {
			w.Errorf("cancelling a payment that was made gives %v", err)
		}
		lost[0].Daily.Amount, lost[1].Refusal = 1, errors.New("the queue is full")
		pay(p, alike("new"), ended, sealed, queued, lost, pending)
		p.ExpectHolds(shop, 12*dollar, 24*dollar)
	})
}

// The ledgers show nothing that the copy lacks, so it seals the retries itself. Its batches and the lost ones name the same link.
func TestACopyThatLacksOnlyWhatIsInAMempoolPaysNothingTwice(t *testing.T) {
	inWorld(t, func(w world) {
		live := w.TempDir()
		p := w.start(live)
		pay(p, alike("ended"))
		p.Kill()
		backup := w.copyOf(live)
		p = w.start(live)
		w.intoMempool(p, alike("pending"))
		p.Kill()

		p = w.start(backup)
		w.intoMempool(p, append(alike("pending"), alike("new")...))
		w.halt(false)
		w.expectStale(p)
		must.Get(w.recover(p.Store))
		pay(p, alike("pending"), alike("new"))
		p.ExpectHolds(shop, 6*dollar, 12*dollar)
	})
}

func TestAFrozenGatewayThatStillHasItsDatabaseIsShutOut(t *testing.T) {
	inWorld(t, func(w world) {
		frozen := w.start(w.TempDir())
		pay(frozen, alike("ended"))
		frozen.Stall(90 * time.Second)
		frozen.Accept(alike("unsent")...)

		p := w.start(w.TempDir())
		w.expectStale(p)
		must.Get(w.recover(p.Store))
		pay(p, alike("ended"), alike("unsent"))
		time.Sleep(time.Minute)
		w.expectStale(frozen)
		pay(p, alike("new"))
		p.ExpectHolds(shop, 6*dollar, 12*dollar)
	})
}

func TestARecoveryStopsAtAMissingLogAndKeepsItsProgress(t *testing.T) {
	inWorld(t, func(w world) {
		p := w.start(w.TempDir())
		pay(p, alike("first"))
		hidden := p.Await(payments.Succeeded, "", alike("first")[0]).Source.Block
		time.Sleep(time.Minute) // The two are then in different pages.
		pay(p, alike("second"))
		p.Kill()
		hide := func(isHidden func(block uint64) bool) {
			w.With(func(a *audittest.World) {
				a.Ashgrove.Hide = func(log types.Log) bool { return log.Topics[0] == bridge.QueuedTopic && isHidden(log.BlockNumber) }
			})
		}

		p = w.start(w.TempDir())
		hide(func(block uint64) bool { return block == hidden })
		if _, err := w.recover(p.Store); err == nil {
			w.Fatal("it finished without a batch's payments")
		}
		w.expectStale(p)
		hide(func(block uint64) bool { return block > hidden }) // It must not need these again.
		if said := must.Get(w.recover(p.Store)); !strings.Contains(said, "Ashgrove: carrying on") {
			w.Errorf("it began again:\n%s", said)
		}
		hide(func(uint64) bool { return false })
		pay(p, alike("first"))
		if said := must.Get(w.recover(p.Store)); strings.Count(said, "found 0 payments") != 2 {
			w.Errorf("a whole database lacks something:\n%s", said)
		}
		pay(p, alike("second"))
		p.ExpectHolds(shop, 4*dollar, 8*dollar)
	})
}

func TestAnEmptyDatabaseKnowsEveryKeyThatEverPaid(t *testing.T) {
	inWorld(t, func(w world) {
		p := w.start(w.TempDir())
		pay(p, alike("old"), alike("changed"))
		first := p.Await(payments.Succeeded, "", alike("old")...)
		p.Kill()

		p = w.start(w.TempDir())
		must.Get(w.recover(p.Store))
		time.Sleep(2 * time.Second)
		must.NoError(w, p.Store.Prune(w.Context(), time.Second))
		changed := alike("changed")[:4]
		changed[3].Key = strconv.Quote(changed[3].Key)
		changed[0].Request.Amount, changed[1].Request.Recipient, changed[2].Queue = 2*dollar, common.Address{8}, store.Deposits
		for _, answer := range must.Get(p.Store.Accept(w.Context(), changed)) {
			if !errors.Is(answer.Err, store.ErrConflict) {
				w.Errorf("a paid key with another body gets %v", answer.Err)
			}
		}
		pay(p, alike("old"))
		if again := p.Await(payments.Succeeded, "", alike("old")...); again.ID != first.ID || again.Source != first.Source {
			w.Errorf("%+v has become %+v", first, again)
		}
		p.ExpectHolds(shop, 4*dollar, 8*dollar)
	})
}

// The hashes of these two keys begin with the same four bytes.
func TestANewPaymentIsNotTakenForALostOneWithItsTag(t *testing.T) {
	lost, fresh, seen := alike("lost")[:1], alike("fresh")[:1], map[reading.Tag]string{}
	for i := 0; seen[store.IDOf(fresh[0].Key).Tag()] == ""; i++ {
		seen[store.IDOf(fresh[0].Key).Tag()], fresh[0].Key = fresh[0].Key, strconv.Itoa(i)
	}
	lost[0].Key = seen[store.IDOf(fresh[0].Key).Tag()]
	inWorld(t, func(w world) {
		p := w.start(w.TempDir())
		pay(p, lost)
		p.Kill()
		p = w.start(w.TempDir())
		must.Get(w.recover(p.Store))
		pay(p, fresh)
		p.ExpectHolds(shop, 0, 2*dollar)
		pay(p, lost)
		p.ExpectHolds(shop, 0, 2*dollar)
	})
}
