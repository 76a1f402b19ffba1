package daemon

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/service/tlstest"
)

// recordWriter seals TLS 1.3 records by hand, since crypto/tls has no call that sends a KeyUpdate.
type recordWriter struct {
	secret   []byte
	sequence uint64
	bytes.Buffer
}

func (w *recordWriter) expand(label string, length int) []byte {
	info := append([]byte{0, byte(length), byte(len("tls13 " + label))}, "tls13 "+label+"\x00"...)
	out, _ := hkdf.Expand(sha256.New, w.secret, string(info), length)
	return out
}

func (w *recordWriter) record(kind byte, content ...byte) {
	block, _ := aes.NewCipher(w.expand("key", 16))
	aead, _ := cipher.NewGCM(block)
	nonce := w.expand("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^w.sequence)
	w.sequence++
	header := []byte{23, 3, 3, 0, byte(len(content) + 1 + aead.Overhead())}
	w.Write(header)
	w.Write(aead.Seal(nil, nonce, append(content, kind), header))
}

// keyUpdate asks the server for a KeyUpdate in return, which the server writes from within its Read.
func (w *recordWriter) keyUpdate() {
	w.record(22, 24, 0, 0, 1, 1)
	w.secret, w.sequence = w.expand("traffic upd", 32), 0
}

// stall returns a TLS connection whose server side is stuck in writing a reply that is never read.
func stall(t *testing.T, address string) net.Conn {
	raw, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	var keyLog strings.Builder
	client := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, KeyLogWriter: &keyLog}) //nolint:gosec // Our own server.
	if err := client.HandshakeContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	if client.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("the test seals records with AES-128-GCM only")
	}
	_, line, _ := strings.Cut(keyLog.String(), "CLIENT_TRAFFIC_SECRET_0")
	records := new(recordWriter)
	records.secret, _ = hex.DecodeString(strings.Fields(line)[1])
	// The server takes 16 records in a row that carry no data, so a byte of a header goes between each 15.
	for _, next := range []byte("GET / HTTP/1.1\r\nX: " + strings.Repeat("x", 16_000)) {
		records.record(23, next)
		for range 15 {
			records.keyUpdate()
		}
	}
	_ = raw.SetWriteDeadline(time.Now().Add(3 * time.Second))
	sent, _ := raw.Write(records.Bytes())
	t.Logf("sent %d bytes on one connection", sent)
	time.Sleep(2 * time.Second)
	return raw
}

// Connections are closed from the accepting goroutine, and closing a TLS connection waits for that connection's writer.
func TestAStalledTLSConnectionStopsNoListener(t *testing.T) {
	t.Parallel()
	certFile, keyFile := tlstest.Issue(t, t.TempDir(), time.Hour)
	public, ops := freeAddress(t), freeAddress(t)
	svc := New("test", service.Ops{Listen: ops, LogLevel: slog.LevelError})
	svc.maxConnections = 64
	svc.Serve(public, service.TLS{CertFile: certFile, KeyFile: keyFile}, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "page") }))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stopped := make(chan error, 1)
	go func() { stopped <- svc.Run(ctx, func() error { return nil }) }()

	reader := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true, //nolint:gosec // Our own server.
	}}
	answersWithin := func(limit time.Duration) (err error) {
		for deadline := time.Now().Add(limit); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+public, nil)
			var response *http.Response
			if response, err = reader.Do(request); err == nil {
				return response.Body.Close()
			}
		}
		return err
	}
	if err := answersWithin(time.Minute); err != nil {
		t.Fatal(err)
	}

	defer stall(t, public).Close()
	var crowd []net.Conn
	for range 2 * svc.maxConnections {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", public)
		if err != nil {
			t.Fatal(err)
		}
		crowd = append(crowd, connection)
	}
	time.Sleep(time.Second)
	for _, connection := range crowd {
		connection.Close()
	}

	// From here on the attacker sends nothing, and holds one socket. The wait outlasts every timeout of the server.
	if err := answersWithin(130 * time.Second); err != nil {
		t.Errorf("130 s after the crowd left, the listener still answers nobody (%v), and /readyz says %q", err, get(t, ops+"/readyz"))
	}
	defer stall(t, public).Close() // Nor may one keep the service from stopping.
	cancel()
	select {
	case err := <-stopped:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(20 * time.Second):
		t.Error("20 s after it was told to stop, the service is still running")
	}
}

// On a busy machine the test above may not reach the stall. A pipe has no buffer, so here every write stalls.
func TestAStalledTLSConnectionIsClosedWithoutAWrite(t *testing.T) {
	certFile, keyFile := tlstest.Issue(t, t.TempDir(), time.Hour)
	config := &tls.Config{Certificates: []tls.Certificate{*must.Get(service.TLS{CertFile: certFile, KeyFile: keyFile}.Load())}, SessionTicketsDisabled: true}
	for name, closeIt := range map[string]func(*connLimiter){
		"for a newcomer": func(l *connLimiter) {
			newcomer, _ := net.Pipe()
			l.track(newcomer, http.StateNew)
		},
		"at a shutdown": (*connLimiter).cutAll,
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			go tls.Client(far, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(t.Context()) //nolint:errcheck,gosec // The server reports it.
			server, limiter := tls.Server(near, config), newConnLimiter(1)
			must.NoError(t, server.HandshakeContext(t.Context()))
			limiter.track(server, http.StateNew)
			began := time.Now()
			closeIt(limiter)
			if waited := time.Since(began); waited > 0 || near.SetDeadline(began) == nil {
				t.Errorf("%s: it waited %s for the peer, or left the connection open", name, waited)
			}
		})
	}
}
