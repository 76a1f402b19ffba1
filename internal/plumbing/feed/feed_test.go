package feed_test

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/feed"
	"trestle.example/trestle/internal/plumbing/service/tlstest"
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
		"too many of lanes": func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"lane_checkpoints":[%s{}]}`, strings.Repeat("{},", protocol.Lanes*protocol.MaxLanePageSize))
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
			if _, err := new(feed.Reader).Fetch(t.Context(), server.URL, protocol.Deposits, protocol.FeedQuery{}, 0); err == nil || len(err.Error()) > 500 {
				t.Fatalf("an error of %d bytes: %.100v", len(fmt.Sprint(err)), err)
			}
		})
	}
}

func TestAPrivateAuthorityIsTrustedOnlyWhenNamed(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) }))
	defer server.Close()
	own := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(own, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	other, _ := tlstest.Issue(t, t.TempDir(), time.Hour)
	for caFile, trusted := range map[string]bool{own: true, other: false, "": false} {
		reader, err := feed.NewReader(caFile)
		if err == nil {
			_, err = reader.Fetch(t.Context(), server.URL, protocol.Deposits, protocol.FeedQuery{}, 0)
		}
		if (err == nil) != trusted {
			t.Errorf("with signers_ca = %q: %v", caFile, err)
		}
	}
}
