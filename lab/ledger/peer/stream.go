package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"trestle.example/trestle/lab/ledger/entry"
)

const (
	heartbeatInterval = time.Second
	silenceLimit      = 8 * time.Second
)

// Log is a validator's entries.
type Log interface {
	// Record waits until entry seq may be let out.
	Record(ctx context.Context, seq uint64) (entry.Record, error)
}

// StreamPattern is where Client expects StreamHandler.
const StreamPattern = "POST /entries/{from}"

// StreamHandler sends every entry from the one asked for, as soon as it is released.
// An empty record is a heartbeat.
func StreamHandler(log Log) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		seq, err := strconv.ParseUint(r.PathValue("from"), 10, 64)
		if err != nil || seq == 0 {
			http.Error(w, "entries count from 1", http.StatusBadRequest)
			return
		}
		for {
			ctx, cancel := context.WithTimeout(r.Context(), heartbeatInterval)
			record, err := log.Record(ctx, seq)
			cancel()
			if err == nil {
				seq++
			} else if !errors.Is(err, context.DeadlineExceeded) {
				return
			}
			if rlp.Encode(w, record) != nil || http.NewResponseController(w).Flush() != nil {
				return
			}
		}
	}
}

// Follow streams from all the validators until ctx ends. Each stream starts at next(), and hands over its
// records in order, so accept is called concurrently and sees an entry once from each validator.
// If accept refuses a record, that stream starts again.
func Follow(ctx context.Context, validators []*Client, next func() uint64, accept func(*Client, entry.Record) error, log *slog.Logger) {
	var streams sync.WaitGroup
	for _, validator := range validators {
		streams.Go(func() {
			var reported string
			for again := true; again; again = Pause(ctx) {
				err := validator.stream(ctx, next(), accept)
				if ctx.Err() == nil && err.Error() != reported {
					reported = err.Error()
					log.Warn("no entries from validator; trying again", "validator", validator.ID, "error", err)
				}
			}
		})
	}
	streams.Wait()
}

func (c *Client) stream(ctx context.Context, seq uint64, accept func(*Client, entry.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceLimit, cancel)
	defer silence.Stop()
	body, err := c.open(ctx, fmt.Sprintf("/entries/%d", seq), nil)
	if err != nil {
		return err
	}
	defer body.Close()
	in := bufio.NewReader(watched{body, silence})
	for ctx.Err() == nil {
		var record entry.Record
		if err := rlp.NewStream(in, maxMessageSize).Decode(&record); err != nil {
			return err
		}
		if record.Seq == 0 {
			continue
		}
		if record.Seq != seq {
			return fmt.Errorf("got entry %d in place of %d", record.Seq, seq)
		}
		if err := accept(c, record); err != nil {
			return fmt.Errorf("refused what it sent: %w", err)
		}
		seq++
	}
	return ctx.Err()
}

// watched runs the timer only while waiting for bytes, since executing a block is not the peer's silence.
type watched struct {
	io.Reader
	silence *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.silence.Reset(silenceLimit)
	defer w.silence.Stop()
	return w.Reader.Read(p)
}
