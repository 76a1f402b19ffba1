package signer

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/protocol"
)

const maxWait = 30 * time.Second

// Handler serves the public feeds. It reads the feeds and nothing else, so no request reaches the key.
func Handler(feeds map[protocol.Direction]*Feed) http.Handler {
	mux := http.NewServeMux()
	for direction, served := range feeds {
		mux.HandleFunc("GET "+protocol.FeedPath(direction), served.serve)
	}
	return mux
}

func (f *Feed) serve(w http.ResponseWriter, r *http.Request) {
	query, wait, err := feed.ParseQuery(r.URL.Query()) // FormValue would read an uploaded body, even for a GET.
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), min(wait, maxWait))
	defer cancel()
	page := f.Await(ctx, query)

	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	_ = json.NewEncoder(w).Encode(page) // It fails only if the reader has gone.
}
