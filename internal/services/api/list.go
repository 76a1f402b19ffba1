package api

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/api/index"
	"trestle.example/trestle/transfer"
)

func (s *server) list(ctx context.Context, request *listRequest) (TransferPage, error) {
	query, err := request.query()
	if err != nil {
		return TransferPage{}, err
	}
	after, err := s.bookmark(ctx, request.Paging)
	if err != nil {
		return TransferPage{}, err
	}
	if isSearch := len(query.Stages) > 0 || query.IsLate || query.Direction != ""; isSearch {
		release, err := s.admitReport(ctx)
		if err != nil {
			return TransferPage{}, err
		}
		defer release()
	}
	mayGrow := func([]Transfer) bool { return false }
	return s.readPage(ctx, *request, mayGrow, func(snapshot *index.Snapshot) (index.Page, error) { return snapshot.List(query, after, request.Limit) })
}

func (r Selection) query() (q index.Query, err error) {
	q.Direction, q.IsLate = r.Direction, r.IsLate
	if q.Filter, err = r.filter(); err != nil {
		return q, err
	}
	if q.Period, err = parsePeriod(r.From, r.To); err != nil || r.Stage == "" {
		return q, err
	}
	for name := range strings.SplitSeq(r.Stage, ",") {
		stage := transfer.Stage(strings.ToLower(strings.TrimSpace(name)))
		if !slices.Contains(index.Stages, stage) {
			return q, huma.Error422UnprocessableEntity(fmt.Sprintf("A list cannot select the stage %q. Join any of these with commas: %s.",
				name, strings.Trim(fmt.Sprint(index.Stages), "[]")))
		}
		q.Stages = append(q.Stages, stage)
	}
	return q, nil
}

func parsePeriod(from, to string) (transfer.Period, error) {
	period, err := transfer.ParsePeriod(from, to, time.UTC)
	if err == nil {
		return period, nil
	}
	detail := "The period is wrong: " + err.Error() + "."
	if strings.Contains(from+to, " ") {
		detail += " In a URL, write a plus sign as %2B."
	}
	return period, huma.Error422UnprocessableEntity(detail)
}

func (r Selection) filter() (index.Filter, error) {
	switch (Selection{Address: r.Address, Sender: r.Sender, Recipient: r.Recipient, Label: r.Label}) {
	case Selection{}:
		return index.All(), nil
	case Selection{Address: r.Address}:
		return index.Involving(common.HexToAddress(r.Address)), nil
	case Selection{Sender: r.Sender}:
		return index.From(common.HexToAddress(r.Sender)), nil
	case Selection{Recipient: r.Recipient}:
		return index.To(common.HexToAddress(r.Recipient)), nil
	}
	if r.Address != "" || r.Recipient != "" {
		return nil, huma.Error422UnprocessableEntity("Give one of address, sender, recipient and ref, or ref with sender. A number can take the place of ref.")
	}
	refs, err := r.refs()
	var filter index.Filter
	for _, ref := range refs {
		if r.Sender == "" {
			filter = filter.Or(index.Labelled(ref))
		} else {
			filter = filter.Or(index.LabelledBy(ref, common.HexToAddress(r.Sender)))
		}
	}
	return filter, err
}
