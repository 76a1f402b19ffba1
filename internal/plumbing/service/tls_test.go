package service

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/plumbing/service/tlstest"
)

func TestARenewedCertificateIsServedAndABrokenOneIsNot(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	source := certReloader{log: slog.New(slog.DiscardHandler)}
	if _, err := source.certificate(now); err == nil {
		t.Fatal("it started without a certificate")
	}
	lifetime := func() time.Duration {
		now = now.Add(reloadEvery)
		certificate, err := source.certificate(now)
		must.NoError(t, err)
		return time.Until(certificate.Leaf.NotAfter).Round(time.Hour)
	}
	for _, want := range []time.Duration{time.Hour, 9 * time.Hour} {
		source.files.CertFile, source.files.KeyFile = tlstest.Issue(t, dir, want)
		if got := lifetime(); got != want {
			t.Errorf("serving a certificate good for %s, not %s", got, want)
		}
	}
	must.NoError(t, os.Remove(source.files.KeyFile))
	if got := lifetime(); got != 9*time.Hour {
		t.Errorf("during a renewal it serves a certificate good for %s", got)
	}
}
