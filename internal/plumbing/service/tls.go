package service

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// reloadEvery is how often the certificate is read again, so that a renewal needs no restart.
const reloadEvery = time.Minute

// TLS is the configuration table for a listener's certificate. Without it the listener serves plain HTTP.
type TLS struct {
	// CertFile is the certificate in PEM, with any intermediates after it. Without it, the listener serves plain HTTP.
	CertFile string `toml:"cert_file"`
	// KeyFile is the certificate's private key.
	KeyFile string `toml:"key_file"`
}

// Enabled reports whether the table was given.
func (t TLS) Enabled() bool { return t != TLS{} }

// Check validates the table of that name.
func (t TLS) Check(table string) error {
	if t.Enabled() && (t.CertFile == "" || t.KeyFile == "") {
		return fmt.Errorf("[%s] needs both cert_file and key_file", table)
	}
	return nil
}

// Files returns the paths for configfile.Resolve.
func (t *TLS) Files() []*string { return []*string{&t.CertFile, &t.KeyFile} }

// Load reads the certificate and its key.
func (t TLS) Load() (*tls.Certificate, error) {
	certificate, err := tls.LoadX509KeyPair(t.CertFile, t.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("load the certificate %s with the key %s: %w", t.CertFile, t.KeyFile, err)
	}
	return &certificate, nil
}

// certReloader serves the last certificate that loaded, so a half-finished renewal causes no outage.
type certReloader struct {
	files TLS
	log   *slog.Logger

	mu       sync.Mutex
	current  *tls.Certificate
	loadedAt time.Time
}

func (r *certReloader) certificate(now time.Time) (*tls.Certificate, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.current != nil && now.Sub(r.loadedAt) < reloadEvery {
		return r.current, nil
	}
	r.loadedAt = now
	fresh, err := r.files.Load()
	switch {
	case err == nil:
		r.current = fresh
	case r.current == nil:
		return nil, err
	default:
		r.log.Warn("still serving the old certificate", "error", err)
	}
	return r.current, nil
}

// ServerConfig serves the certificate, and reads it again when it is renewed.
func (t TLS) ServerConfig(log *slog.Logger) (*tls.Config, error) {
	source := &certReloader{files: t, log: log}
	_, err := source.certificate(time.Now())
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return source.certificate(time.Now()) },
		// HTTP/2 would let one connection hold hundreds of requests, and so get around the limit on connections.
		NextProtos: []string{"http/1.1"},
	}, err
}
