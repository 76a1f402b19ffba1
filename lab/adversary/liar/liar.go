// Package liar holds a dishonest signer and a hostile coordinator.
//
// Each runs as a process in place of the honest one, from the same config: it has that key, those ports and those
// nodes. So every other fault acts on it as on any process, and nobody else can tell that it is another program.
package liar

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/daemon"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/lab/ledger"
	"trestle.example/trestle/protocol"
)

const (
	retryEvery = 250 * time.Millisecond
	saveEvery  = 100 * time.Millisecond
)

// Options say whom to replace, and how.
type Options struct {
	ConfigFile string // the honest process's
	Mode       string
	// Pace is the share of what arrives that the mode dawdle delivers.
	Pace float64
	// TallyFile gets a count of each thing that the liar did. It adds to what an earlier life left there.
	TallyFile string
}

// ReadTally returns the counts in a liar's TallyFile, which are none before it has started.
func ReadTally(path string) (map[string]int, error) {
	counts := map[string]int{}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return counts, nil
	}
	if err != nil {
		return nil, err
	}
	return counts, json.Unmarshal(text, &counts)
}

// tally is the liar's evidence. It is on disk, because a liar always ends by SIGKILL.
type tally struct {
	path   string
	mu     sync.Mutex
	counts map[string]int
}

// keepTally opens a tally, which svc saves for as long as it runs.
func keepTally(svc *daemon.Service, path string) (*tally, error) {
	counts, err := ReadTally(path)
	t := &tally{path: path, counts: counts}
	svc.Loop(svc.Log, nil, saveEvery, t.save)
	return t, err
}

func (t *tally) add(what string, n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what] += n
}

func (t *tally) save(context.Context) error {
	t.mu.Lock()
	counts := maps.Clone(t.counts)
	t.mu.Unlock()
	text, err := json.Marshal(counts)
	if err != nil {
		return err
	}
	if err := os.WriteFile(t.path+".draft", text, 0o600); err != nil {
		return err
	}
	return os.Rename(t.path+".draft", t.path)
}

// lookout is what a liar knows of one direction: the truth, which it needs in order to stay close to it.
type lookout struct {
	route               protocol.Leg
	source, destination bridge.Bridge
	news                service.Wake

	head, sourceHead ethrpc.Header // head is the destination's
	status           bridge.Status // the destination's
	finality         protocol.Confirmations
	lanes            [protocol.Lanes]mirror
}

// newLookout has svc watch both ledgers, and poke news whenever either has a new head.
func newLookout(svc *daemon.Route, direction protocol.Direction, urls [2][]string) *lookout {
	l := &lookout{route: svc.Deployment.Leg(direction), news: service.NewWake()}
	dial := func(side protocol.Side) bridge.Bridge {
		var unlimited []string // An attacker does not put up with a provider's limits.
		for _, url := range urls[side] {
			unlimited = append(unlimited, strings.TrimSuffix(url, ledger.ProviderPath))
		}
		return bridge.Bridge{RPC: svc.DialQuorum(side, l.news.Poke, unlimited...).Eager(), End: svc.Deployment.End(side)}
	}
	l.source, l.destination = dial(direction.Source()), dial(direction.Destination())
	for lane := range l.lanes {
		l.lanes[lane].reader = l.source.OutboxLane(lane)
	}
	return l
}

// look catches up with both ledgers.
func (l *lookout) look(ctx context.Context) error {
	head, err := l.destination.RPC.Head(ctx)
	if err == nil && head.Hash != l.head.Hash {
		var status bridge.Status
		if status, err = l.destination.Status(ctx, head.Hash); err == nil {
			l.head, l.status = head, status
		}
	}
	if l.status.Signers == nil {
		return err // Later, an old view of the destination will do.
	}
	if head, err = l.source.RPC.Head(ctx); err != nil || head.Hash == l.sourceHead.Hash {
		return err
	}
	source, err := l.source.Status(ctx, head.Hash)
	for lane := 0; lane < protocol.Lanes && err == nil; lane++ {
		err = l.lanes[lane].sync(ctx, bridge.TallyOf(source.Outbox[lane]), l.status.Cursors[lane].Count)
	}
	if err == nil {
		l.sourceHead, l.finality = head, source.Finality()
	}
	return err
}

// heightCheckpoint returns what honest signers sign at a height of the source, which may lie a little ahead.
func (l *lookout) heightCheckpoint(height uint64) (checkpoint protocol.Checkpoint, known bool) {
	for lane := range checkpoint {
		block := l.finality.FinalBlock(lane, height)
		if checkpoint[lane], known = l.lanes[lane].after(block); !known || block > l.sourceHead.Number {
			return checkpoint, false
		}
	}
	return checkpoint, true
}

// invention is the transfer that forgers put in a lane. They all make the same one, so their signatures add up,
// and a colluding coordinator knows what to submit.
func (l *lookout) invention(lane int) protocol.Entry {
	entry := protocol.Entry{Kind: protocol.Burn, Recipient: accomplice, Amount: l.status.Limits()[lane]}
	if l.route.Direction == protocol.Deposits {
		entry.Kind, entry.Sender, entry.Detail = protocol.Deposit, accomplice, 1<<40-1
	}
	return entry
}

var accomplice = [20]byte{0x11, 0xa2}

// forged adds the invention to lane 0 of a true height checkpoint. In a lane checkpoint the invention replaces the
// last entry, so that the count is still one that honest signers sign.
func (l *lookout) forged(checkpoint protocol.Checkpoint) protocol.Checkpoint {
	lane, isLaneCheckpoint := checkpoint.OnlyLane()
	if isLaneCheckpoint {
		checkpoint[lane], _ = l.lanes[lane].position(checkpoint[lane].Count - 1)
	}
	checkpoint[lane] = checkpoint[lane].Extend(l.invention(lane))
	return checkpoint
}
