package daemon

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
)

// start runs a service that serves handler, and returns its public and ops addresses and what stops it.
func start(t *testing.T, handler http.HandlerFunc, ready func() error) (public, ops string, stop func() error) {
	public, ops = freeAddress(t), freeAddress(t)
	svc := New("test", service.Ops{Listen: ops, LogLevel: slog.LevelError})
	svc.maxConnections = 4
	svc.Serve(public, service.TLS{}, handler)
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- svc.Run(ctx, ready) }()
	for _, address := range []string{public, ops} {
		for {
			if connection, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
				connection.Close()
				break
			}
			select {
			case err := <-stopped:
				t.Fatal(err)
			case <-time.After(time.Millisecond):
			}
		}
	}
	return public, ops, func() error { cancel(); return <-stopped }
}

// freeAddress leaves a closed connection on the port. For the minute that it lingers, the kernel gives the port to nobody who does not name it.
func freeAddress(t *testing.T) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must.NoError(t, err)
	defer listener.Close()
	caller, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	must.NoError(t, err)
	defer caller.Close()
	accepted, err := listener.Accept()
	must.NoError(t, err)
	must.NoError(t, accepted.Close()) // The end that closes first is the one that lingers.
	return listener.Addr().String()
}

// Bug checks-13.
func TestAFreeAddressIsNotGivenOutAgain(t *testing.T) {
	given := map[string]bool{}
	for range 400 {
		address := freeAddress(t)
		if given[address] {
			t.Fatalf("%s was given out twice", address)
		}
		given[address] = true
	}
}

// get returns the status and the body, or the error.
func get(t *testing.T, target string) string {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+target, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return response.Status[:4] + strings.TrimSpace(string(body))
}

func TestReadinessGivesItsReasonAndLivenessDoesNotDependOnIt(t *testing.T) {
	var caughtUp atomic.Bool
	_, ops, _ := start(t, http.NotFound, func() error {
		if !caughtUp.Load() {
			return errors.New("the node is stale")
		}
		return nil
	})
	expect := func(path, want string) {
		if got := get(t, ops+path); !strings.HasPrefix(got, want) {
			t.Errorf("%s: %.80s, want %s", path, got, want)
		}
	}
	expect("/readyz", "503 the node is stale")
	expect("/healthz", "200")
	expect("/metrics", "200 # HELP")
	caughtUp.Store(true)
	expect("/readyz", "200")
}

func TestStoppingAnswersThoseWhoWait(t *testing.T) {
	waiting, answer := make(chan struct{}), make(chan string)
	public, _, stop := start(t, func(w http.ResponseWriter, r *http.Request) {
		close(waiting)
		<-r.Context().Done()
		_, _ = io.WriteString(w, "nothing yet")
	}, nil)
	go func() { answer <- get(t, public) }()
	<-waiting
	if err, got := stop(), <-answer; err != nil || got != "200 nothing yet" {
		t.Fatalf("stopped with %v, and answered %q", err, got)
	}
}

// Each connection is a file. A signer that has none left can neither save its record nor reach its node.
func TestACrowdOfConnectionsNeitherGrowsNorKeepsOthersOut(t *testing.T) {
	public, _, _ := start(t, func(http.ResponseWriter, *http.Request) {}, nil)
	var crowd []net.Conn
	for range 20 {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", public)
		must.NoError(t, err)
		defer connection.Close()
		crowd = append(crowd, connection)
	}
	if got := get(t, public); got != "200 " {
		t.Fatalf("a newcomer got %q", got)
	}
	_ = crowd[0].SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := crowd[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the oldest connection is still held: %v", err)
	}
}

func TestATaskThatHangsDoesNotKeepAServiceFromStopping(t *testing.T) {
	svc := New("test", service.Ops{LogLevel: slog.LevelError})
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		defer close(release)
		svc.Go(func(context.Context) { <-release })
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := svc.runTasks(ctx); !errors.Is(err, errStuck) {
			t.Fatal(err)
		}
	})
}
