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
	"sync"
	"time"

	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/internal/outbox"
	"trestle.example/trestle/internal/service"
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
func keepTally(svc *service.Service, path string) (*tally, error) {
	counts, err := ReadTally(path)
	t := &tally{path: path, counts: counts}
	svc.Go(func(ctx context.Context) { service.Loop(ctx, svc.Log, nil, saveEvery, t.save) })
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
	route               protocol.Route
	source, destination *chain.Nodes
	follower            *outbox.Follower
	news                service.Wake

	head   chain.Header // the destination's
	status chain.Status
}

// newLookout has svc watch both ledgers, and poke news whenever either has a new head.
func newLookout(svc *service.Service, route protocol.Route, sourceURLs, destinationURLs []string) *lookout {
	l := &lookout{
		route:       route,
		source:      chain.Dial(route.Source.ChainID, sourceURLs...),
		destination: chain.Dial(route.Destination.ChainID, destinationURLs...),
		news:        service.NewWake(),
	}
	l.follower = outbox.NewFollower(chain.Bridge{Ledger: l.source, End: route.Source})
	svc.Go(func(ctx context.Context) { l.source.Watch(ctx, l.news.Poke) })
	svc.Go(func(ctx context.Context) { l.destination.Watch(ctx, l.news.Poke) })
	return l
}

// look catches up with both ledgers.
func (l *lookout) look(ctx context.Context) (*outbox.Mirror, error) {
	head, err := l.destination.Head(ctx)
	if err == nil && head.Hash != l.head.Hash {
		var status chain.Status
		if status, err = (chain.Bridge{Ledger: l.destination, End: l.route.Destination}).Status(ctx, head.Hash); err == nil {
			l.head, l.status = head, status
		}
	}
	if l.status.Signers == nil {
		return nil, err // Later, an old view of the destination will do.
	}
	if head, err = l.source.Head(ctx); err != nil {
		return nil, err
	}
	err = l.follower.Sync(ctx, head, l.status.Consumed())
	return l.follower.Mirror(), err
}

// invention is the transfer that forgers add to lane 0. They all make the same one, so their signatures add up,
// and a colluding coordinator knows what to submit.
func invention(direction protocol.Direction) protocol.Entry {
	entry := protocol.Entry{Kind: protocol.Burn, Sender: accomplice, Recipient: accomplice, Amount: 1_000 * protocol.Unit}
	if direction == protocol.Deposits {
		entry.Kind, entry.Detail = protocol.Deposit, 1<<40-1
	}
	return entry
}

var accomplice = [20]byte{0x11, 0xa2}

// forged is a true checkpoint followed by the invention.
func forged(direction protocol.Direction, checkpoint protocol.Checkpoint) protocol.Checkpoint {
	checkpoint[0] = checkpoint[0].Extend(invention(direction))
	return checkpoint
}
