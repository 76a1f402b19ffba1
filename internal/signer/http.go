package signer

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"trestle.example/trestle/protocol"
)

const maxWait = 30 * time.Second

// Handler serves the public feeds. It reads the boards and nothing else, so no request reaches the key.
func Handler(boards map[protocol.Direction]*Board) http.Handler {
	mux := http.NewServeMux()
	for direction, board := range boards {
		mux.HandleFunc("GET "+protocol.FeedPath(direction), board.serve)
	}
	return mux
}

func (b *Board) serve(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query() // FormValue would take in an upload, even with a GET.
	after, err := strconv.ParseUint(cmp.Or(query.Get("after"), "0"), 10, 64)
	if err != nil {
		http.Error(w, "after must be a whole number", http.StatusBadRequest)
		return
	}
	wait, err := time.ParseDuration(cmp.Or(query.Get("wait"), "0s"))
	if err != nil {
		http.Error(w, "wait must be a duration, such as 2s", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), min(wait, maxWait))
	defer cancel()
	page := b.Await(ctx, after)

	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	_ = json.NewEncoder(w).Encode(page) // It fails only if the reader has gone.
}
