package api

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

const (
	keptPages = 512
	// lookUpReaders leaves a connection each to the two indexers, the tallies, the health's measurement, the fan-out, the streams,
	// the webhooks and the exports, and some to the other routes.
	lookUpReaders    = index.ReadConnections - 8 - neighbourReaders
	neighbourReaders = 4
	// reportReaders is how many of the look-ups may be statements or searches, which can take a thousand times as long as the rest.
	reportReaders = 2
)

var errBusy = errors.New("it has more requests than it can answer")

// keptPage is the result of a query, with all that it depends on. Many clients ask the same within one block: for the newest
// transfers, a partner's, or the batch that they are all in.
type keptPage struct {
	index.Page
	tips       index.Tips
	horizon    index.Horizon
	visited    map[string]index.Tips
	signatures map[transfer.ID]uint64
	shown      atomic.Pointer[shownPage]
}

// shownPage is a keptPage as it was last answered.
type shownPage struct {
	TransferPage
	outlook outlook
}

// outlook is what an answer depends on beside the index and the nodes.
type outlook struct {
	second      int64
	predictable [2]bool // by source
}

// findPage runs a request's query of the index, unless the last result would come out again. The caller must not change the page.
func (s *server) findPage(ctx context.Context, request request, look func(*index.Snapshot) (index.Page, error)) (*keptPage, error) {
	if page, isKept := s.pages.Get(request); isKept && s.isCurrent(page) {
		return page, nil
	}
	if s.lookUpReads.take(ctx) != nil {
		return nil, behindError(errBusy)
	}
	defer func() { <-s.lookUpReads }()
	if page, isKept := s.pages.Peek(request); isKept && s.isCurrent(page) { // The same request may have been ahead in the queue.
		return page, nil
	}
	page := &keptPage{signatures: map[transfer.ID]uint64{}}
	err := s.read(ctx, func(snapshot *index.Snapshot) (err error) {
		snapshot.Signatures = func(id transfer.ID) uint64 {
			page.signatures[id] = s.signatures(id)
			return page.signatures[id]
		}
		page.tips, page.horizon = snapshot.Tips, snapshot.Horizon
		page.Page, err = look(snapshot)
		page.visited = snapshot.Visited()
		return err
	})
	if err == nil {
		s.pages.Add(request, page)
	}
	return page, err
}

func (s *server) isCurrent(page *keptPage) bool {
	for id, count := range page.signatures {
		if s.signatures(id) != count {
			return false
		}
	}
	for name, tips := range page.visited {
		if other := s.routes.servers[name]; other != nil {
			if now, err := other.freshTips(); err != nil || now != tips {
				return false
			}
		}
	}
	tips, err := s.tips()
	return err == nil && tips == page.tips && s.store.Horizon() == page.horizon && (!page.LacksVersion1 || s.store.LacksVersion1())
}

// show returns the answer for a page. Requests with the same outlook share it, and its JSON.
func (s *server) show(ctx context.Context, page *keptPage) TransferPage {
	now := outlook{second: s.now().Unix()}
	for _, source := range protocol.Sides {
		now.predictable[source] = s.conditions(source.Outbound()).predictable()
	}
	if last := page.shown.Load(); last != nil && last.outlook == now {
		return last.TransferPage
	}
	transfers, presenter := slices.Clone(page.Transfers), s.newPresenter(page.tips)
	hasAskedNodes := s.addReceipts(ctx, transfers, page.tips)
	next, _ := page.Next.MarshalText()
	answer := TransferPage{Transfers: make([]Transfer, len(transfers)), Next: string(next), AsOf: AsOf{AsOf: page.tips.AsOf()}, tips: page.tips}
	if answer.lacksVersion1 = page.LacksVersion1; page.MayLack {
		answer.PrunedBefore = index.Clock(page.horizon.Time)
	}
	for i, t := range transfers {
		answer.Transfers[i] = presenter.present(t)
	}
	if answer.encoded = sync.OnceValue(answer.encode); !hasAskedNodes {
		page.shown.Store(&shownPage{answer, now})
	}
	return answer
}

// Encoded implements httpapi.Encoded.
func (p TransferPage) Encoded() []byte {
	if p.encoded == nil {
		return nil
	}
	return p.encoded()
}
