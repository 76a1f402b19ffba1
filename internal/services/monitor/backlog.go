package monitor

import (
	"context"
	"fmt"
	"time"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/protocol"
)

// backlogsEvery can be long, since a backlog is fixed 30 hours before it lapses.
const backlogsEvery = time.Minute

// backlogWatch is what the Minter has noted with noteBacklog, which logs nothing.
type backlogWatch struct {
	lanes   [protocol.Lanes]bridge.Backlog
	seenAt  [protocol.Lanes]time.Time // of the block at which each was first read
	askedAt time.Time
}

func (w *watcher) backlogErrand(now time.Time) errand {
	if !w.MintsIssuersToken(w.side) || now.Sub(w.backlogs.askedAt) < backlogsEvery {
		return nil
	}
	w.backlogs.askedAt = now
	node, minter, block := w.RPC, w.status.Contracts.Endpoint, w.state.Block
	return func(ctx context.Context) func(time.Time) {
		lanes, err := bridge.Backlogs(ctx, node, minter, block.Hash)
		return func(time.Time) {
			for lane, found := range lanes { // After a failure, the next read comes soon enough.
				if err == nil && found != w.backlogs.lanes[lane] {
					w.backlogs.lanes[lane], w.backlogs.seenAt[lane] = found, block.Time
				}
			}
		}
	}
}

// falseBacklog describes a backlog that is still to end, and has more deposits than the Vault has taken by a later block.
// It is no finding, since a refund is safe and a pause would not clear it.
func (m *Monitor) falseBacklog() string {
	vault, minter := m.watchers[protocol.Ashgrove], m.watchers[protocol.Brindle]
	for lane, noted := range minter.backlogs.lanes {
		sent := vault.state.Outbox[lane].Count
		if noted.Count > sent && vault.state.Block.Time.After(minter.backlogs.seenAt[lane]) && minter.head.Time <= noted.EndsAt() {
			return fmt.Sprintf("A quorum has shown the Minter %d deposits in lane %d, and the Vault has %d. Unless a deep reorg has dropped them, three signers' keys are stolen. "+
				"Those deposits will be refunded for a day from %s, unless the bridge moves.", noted.Count, lane, sent, time.Unix(int64(noted.LapsesAt), 0).UTC().Format(time.RFC3339))
		}
	}
	return ""
}
