package link

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

// quiet is how long a test listens before it concludes that nothing is coming.
const quiet = 150 * time.Millisecond

func serve(t testing.TB, handle func(net.Conn)) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func echo(conn net.Conn) { _, _ = io.Copy(conn, conn) }

func says(word string) func(net.Conn) {
	return func(conn net.Conn) {
		_, _ = conn.Write([]byte(word))
		_, _ = io.Copy(io.Discard, conn)
	}
}

func open(t testing.TB, target string) *Link {
	t.Helper()
	l, err := Open("127.0.0.1:0", target)
	must.NoError(t, err)
	t.Cleanup(l.Close)
	return l
}

func dial(t testing.TB, address string) *net.TCPConn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	must.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func send(t testing.TB, conn net.Conn, text string) {
	t.Helper()
	_, err := conn.Write([]byte(text))
	must.NoError(t, err)
}

func expect(t testing.TB, conn net.Conn, want string) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	got := make([]byte, len(want))
	if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
		t.Fatalf("read %q, %v; want %q", got, err, want)
	}
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(quiet))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
}

func expectClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(30 * time.Second))
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read: %v; want the connection closed", err)
	}
}

func TestStreamArrivesWholeAfterHalfClose(t *testing.T) {
	l := open(t, serve(t, echo))
	l.Set(Conditions{Delay: time.Millisecond})
	conn := dial(t, l.Addr())
	sent := make([]byte, 24<<20) // more than the queue holds
	rand.Read(sent)
	go func() {
		_, _ = conn.Write(sent)
		_ = conn.CloseWrite()
	}()
	got, err := io.ReadAll(conn)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("got %d of %d bytes back, %v", len(got), len(sent), err)
	}
}

func TestCutSilencesOpenAndNewConnectionsUntilItEnds(t *testing.T) {
	l := open(t, serve(t, echo))
	before := dial(t, l.Addr())
	send(t, before, "a")
	expect(t, before, "a")

	l.Set(Conditions{Cut: true})
	during := dial(t, l.Addr())
	send(t, before, "b")
	send(t, during, "c")
	expectSilence(t, before)
	expectSilence(t, during)

	l.Set(Conditions{})
	expect(t, before, "b")
	expect(t, during, "c")
	if held := l.Stats().Held; held == 0 {
		t.Error("the cut left no evidence")
	}
}

func TestCutHidesTheServersWordsAndItsDeath(t *testing.T) {
	accepted := make(chan net.Conn)
	l := open(t, serve(t, func(conn net.Conn) {
		accepted <- conn
		<-t.Context().Done()
	}))
	conn := dial(t, l.Addr())
	server := <-accepted

	l.Set(Conditions{Cut: true})
	send(t, server, "bye")
	_ = server.Close()
	expectSilence(t, conn)

	l.Set(Conditions{})
	expect(t, conn, "bye")
	expectClosed(t, conn)
}

func TestDelayAppliesToEachDirection(t *testing.T) {
	l := open(t, serve(t, echo))
	conn := dial(t, l.Addr())
	send(t, conn, "a")
	expect(t, conn, "a")

	l.Set(Conditions{Delay: quiet})
	start := time.Now()
	send(t, conn, "b")
	expect(t, conn, "b")
	if took := time.Since(start); took < 2*quiet {
		t.Errorf("the round trip took %s, want at least %s", took, 2*quiet)
	}
}

func TestEndingADelayReleasesWhatWaits(t *testing.T) {
	l := open(t, serve(t, echo))
	l.Set(Conditions{Delay: time.Hour})
	conn := dial(t, l.Addr())
	send(t, conn, "a")
	expectSilence(t, conn)
	l.Set(Conditions{})
	expect(t, conn, "a")
}

func TestRedirectDropsOldConnections(t *testing.T) {
	l := open(t, serve(t, says("truth")))
	old := dial(t, l.Addr())
	expect(t, old, "truth")

	l.Redirect(serve(t, says("lie")))
	expectClosed(t, old)
	expect(t, dial(t, l.Addr()), "lie")
}

func TestDeadTargetFailsAtOnce(t *testing.T) {
	l := open(t, "127.0.0.1:1")
	if conn, err := net.Dial("tcp", l.Addr()); err == nil { // the reset may outrun the handshake
		defer conn.Close()
		expectClosed(t, conn)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	server := serve(b, echo)
	message := string(make([]byte, 1024))
	for name, address := range map[string]string{"direct": server, "linked": open(b, server).Addr()} {
		b.Run(name, func(b *testing.B) {
			conn := dial(b, address)
			for b.Loop() {
				send(b, conn, message)
				expect(b, conn, message)
			}
		})
	}
}
