package api

import (
	"context"
	"slices"

	"trestle.example/trestle/internal/index"
	"trestle.example/trestle/transfer"
)

const keptPages = 512

// keptPage is the result of a query, with all that it depends on. Many clients ask the same within one block: for the newest
// transfers, a partner's, or the batch that they are all in.
type keptPage struct {
	index.Page
	tips       index.Tips
	horizon    index.Horizon
	signatures map[transfer.ID]uint64
}

// findPage runs a request's query of the index, unless the last result would come out again. The caller may change the page's slice.
func (s *server) findPage(ctx context.Context, request request, look func(*index.Snapshot) (index.Page, error)) (keptPage, error) {
	page, isKept := s.pages.Get(request)
	if !isKept || !s.isCurrent(page) {
		page = keptPage{signatures: map[transfer.ID]uint64{}}
		err := s.read(ctx, func(snapshot *index.Snapshot) (err error) {
			snapshot.Signatures = func(id transfer.ID) uint64 {
				page.signatures[id] = s.signatures(id)
				return page.signatures[id]
			}
			page.tips, page.horizon = snapshot.Tips, snapshot.Horizon
			page.Page, err = look(snapshot)
			return err
		})
		if err != nil {
			return keptPage{}, err
		}
		s.pages.Add(request, page)
	}
	page.Transfers = slices.Clone(page.Transfers)
	return page, nil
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
