package api

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"strings"

	"trestle.example/trestle/internal/plumbing/webhook"
)

// storedRound is the events that are being sent. They show their transfers as those were when the round was read, so the index
// keeps their text, and a restart repeats the same requests.
type storedRound struct {
	Salt   string
	Events []webhook.Event
	Bases  [2]basis
	// To and Version1To are the positions after the events.
	To, Version1To string
}

// basis is the state of a ledger of which a round's events are true. It is zero if the round has none of that ledger.
type basis struct {
	Block uint64
	Facts uint64 // the index's fingerprint at that block
}

func (r storedRound) String() string {
	var packed bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // The level is valid, a round always encodes, and a buffer takes all.
	_ = json.NewEncoder(compressor).Encode(r)
	_ = compressor.Close()
	return base64.StdEncoding.EncodeToString(packed.Bytes())
}

// parseRound reads the form that String writes.
func parseRound(text string) (round storedRound, _ error) {
	packed, err := gzip.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(text)))
	if err != nil {
		return round, err
	}
	plain, err := io.ReadAll(packed)
	if err == nil {
		err = json.Unmarshal(plain, &round)
	}
	return round, err
}

// setting names the webhook's record in the index. Its three lines are its position in this bridge, its position in the bridge
// that was taken over, and the round that follows them, if one has been begun.
func (w *webhookSource) setting() string { return "webhook " + w.Name }

func (w *webhookSource) load(ctx context.Context) (told progress, round string, _ error) {
	saved, err := w.store.Setting(ctx, w.setting())
	own, rest, _ := strings.Cut(saved, "\n")
	old, round, _ := strings.Cut(rest, "\n")
	if err == nil && old == "" {
		old, err = w.store.Version1Setting(ctx, w.setting())
	}
	return w.parseProgress(own, old), round, err
}

func (w *webhookSource) parseProgress(own, old string) progress {
	takenOver, _ := w.contracts.TakenOver()
	return progress{parsePosition(own, w.contracts, w.now()), parsePosition(old, takenOver, w.now())}
}

func (w *webhookSource) save(ctx context.Context, told progress, round string) error {
	w.savedAt = w.now()
	return w.store.SaveSetting(ctx, w.setting(), told.position.String()+"\n"+told.version1.String()+"\n"+round)
}
