package api

import (
	"context"
	"errors"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/transfer"
)

const (
	keptPages = 512
	// lookUpReaders leaves a connection each to the two indexers, the health's measurement, the fan-out, the streams and the webhooks.
	lookUpReaders = index.ReadConnections - 6
)

// keptPage is the result of a query, with all that it depends on. Many clients ask the same within one block: for the newest
// transfers, a partner's, or the batch that they are all in.
type keptPage struct {
	index.Page
	tips       index.Tips
	horizon    index.Horizon
	signatures map[transfer.ID]uint64
}

// findPage runs a request's query of the index, unless the last result would come out again. The caller must not change the page.
func (s *server) findPage(ctx context.Context, request request, look func(*index.Snapshot) (index.Page, error)) (keptPage, error) {
	if page, isKept := s.pages.Get(request); isKept && s.isCurrent(page) {
		return page, nil
	}
	if s.lookUpReads.take(ctx) != nil {
		return keptPage{}, behindError(errors.New("it has more requests than it can answer"))
	}
	defer func() { <-s.lookUpReads }()
	if page, isKept := s.pages.Peek(request); isKept && s.isCurrent(page) { // The same request may have been ahead in the queue.
		return page, nil
	}
	page := keptPage{signatures: map[transfer.ID]uint64{}}
	err := s.read(ctx, func(snapshot *index.Snapshot) (err error) {
		snapshot.Signatures = func(id transfer.ID) uint64 {
			page.signatures[id] = s.signatures(id)
			return page.signatures[id]
		}
		page.tips, page.horizon = snapshot.Tips, snapshot.Horizon
		page.Page, err = look(snapshot)
		return err
	})
	if err == nil {
		s.pages.Add(request, page)
	}
	return page, err
}

func (s *server) isCurrent(page keptPage) bool {
	for id, count := range page.signatures {
		if s.signatures(id) != count {
			return false
		}
	}
	tips, err := s.tips()
	return err == nil && tips == page.tips && s.store.Horizon() == page.horizon
}
