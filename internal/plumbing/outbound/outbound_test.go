package outbound_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/outbound"
)

// forgettable stays open, and loses all that is written to it once it is forgotten.
type forgettable struct {
	net.Conn
	isForgotten *atomic.Bool
}

func (c forgettable) Write(data []byte) (int, error) {
	if c.isForgotten.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentConnectionsAreGivenUp(t *testing.T) {
	const atOnce = 30
	for name, isHTTP2 := range map[string]bool{"HTTP 1": false, "HTTP 2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isForgotten atomic.Bool
			var arrived, answered sync.WaitGroup
			arrived.Add(atOnce)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				if !isForgotten.Load() {
					arrived.Done()
					arrived.Wait()
				}
			}))
			server.EnableHTTP2 = isHTTP2
			server.StartTLS()
			defer server.Close()
			client := outbound.NewClient(func(transport *http.Transport) {
				dial := transport.DialContext
				transport.TLSClientConfig, transport.MaxIdleConnsPerHost = server.Client().Transport.(*http.Transport).TLSClientConfig, atOnce
				transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := dial(ctx, network, address)
					if err == nil && !isForgotten.Load() {
						conn = forgettable{conn, &isForgotten}
					}
					return conn, err
				}
			})
			ask := func(timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				response, err := client.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)))
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
			for range atOnce {
				answered.Go(func() {
					if err := ask(time.Minute); err != nil {
						t.Error(err)
					}
				})
			}
			answered.Wait()

			isForgotten.Store(true)
			for failures := 0; ask(time.Second) != nil; failures++ {
				if failures == atOnce-5 {
					t.Fatal("requests still go down the silent connections")
				}
			}
		})
	}
}
