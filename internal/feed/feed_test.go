package feed_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"trestle.example/trestle/internal/feed"
	"trestle.example/trestle/protocol"
)

// Errors are logged, several times a second if a liar so wishes. They must not be a way to fill a disk.
func TestAHostileReplyCostsOneShortError(t *testing.T) {
	long := strings.Repeat("9", 200_000)
	for name, reply := range map[string]http.HandlerFunc{
		"a long number": func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"epoch":%s}`, long) },
		"a long header": func(w http.ResponseWriter, _ *http.Request) {
			connection, _, _ := http.NewResponseController(w).Hijack()
			defer connection.Close()
			fmt.Fprintf(connection, "%s\r\n\r\n", long)
		},
		"no end": func(w http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; {
				_, err = fmt.Fprint(w, strings.Repeat(" ", 1<<16))
			}
		},
		"too many": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"checkpoints":[%s{}]}`, strings.Repeat("{},", protocol.MaxPageSize))
		},
		"a redirect": func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/elsewhere" {
				http.Redirect(w, r, "/elsewhere", http.StatusFound)
				return
			}
			fmt.Fprint(w, "{}")
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(reply)
			defer server.Close()
			if _, err := new(feed.Reader).Fetch(t.Context(), server.URL, protocol.Deposits, 0, 0); err == nil || len(err.Error()) > 500 {
				t.Fatalf("an error of %d bytes: %.100v", len(fmt.Sprint(err)), err)
			}
		})
	}
}
