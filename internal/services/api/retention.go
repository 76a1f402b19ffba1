package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"trestle.example/trestle/internal/services/api/index"
)

// minRetention is longer than a client takes to turn a page or to reconnect.
const minRetention = time.Minute

// pruneEvery keeps the index within a tenth of its retention.
func pruneEvery(retention time.Duration) time.Duration { return min(retention/10, time.Minute) }

// prune applies the retention. It keeps whatever a webhook would send after a restart.
func (s *server) prune(ctx context.Context) error {
	if s.behind() != nil {
		return nil //nolint:nilerr // The replica reports that elsewhere.
	}
	var readers []index.Cursor
	for _, source := range s.webhooks {
		told, _, err := source.load(ctx)
		if err != nil {
			return err
		}
		readers = append(readers, told.cursor, index.Before(told.unconfirmed))
	}
	return s.store.Prune(ctx, s.config.Retention.Duration, readers...)
}

// prunedBefore is the time from which the index is whole. It is zero if nothing has been pruned.
func (s *server) prunedBefore() time.Time {
	if horizon := s.store.Horizon(); horizon.Time != 0 {
		return index.Clock(horizon.Time)
	}
	return time.Time{}
}

// pruned is the problem of a question that is beyond the retention. Its field tells it from a 410 after a reorg.
type pruned struct {
	huma.ErrorModel
	PrunedBefore time.Time `json:"pruned_before"`
}

func (s *server) beyondRetention() error {
	before := s.prunedBefore()
	return &pruned{huma.ErrorModel{Title: http.StatusText(http.StatusGone), Status: http.StatusGone, Detail: fmt.Sprintf(
		"That is beyond this replica's retention: it no longer has the transfers that ended before %s, nor any event from before then.", before.Format(time.RFC3339),
	)}, before}
}

var errEventsPruned = errors.New("the index has pruned events that this receiver never got; " +
	"rebuild the index to send them, or give the webhook a new name to go on without them")

// withinRetention starts a new receiver at the oldest event that the index has. It fails for any other that is behind that, as one
// can be that was left out of the configuration for a while.
func (w *webhookSource) withinRetention(told progress) (progress, error) {
	horizon := w.store.Horizon()
	switch {
	case horizon.Precedes(told.cursor):
	case told.cursor == index.Beginning(w.contracts):
		told.cursor = index.Before([2]uint64{max(horizon.Blocks[0], told.cursor[0].Block), max(horizon.Blocks[1], told.cursor[1].Block)})
		w.log.Warn("a new webhook starts at the index's retention, and gets no older events", "webhook", w.Name, "from", w.prunedBefore())
	default:
		return told, errEventsPruned
	}
	return told, nil
}
