// Package service is what Trestle's long-running programs have in common, short of serving anything: settings and loops.
// Package daemon has the rest.
package service

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"
)

// Duration is written as in Go: "1.5s", "2m".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Ops is the [ops] table of every service.
type Ops struct {
	// Listen is the address and port of /metrics, /healthz, /readyz and /debug/pprof. Keep it off the public network.
	Listen string `toml:"listen"`
	// LogLevel is "DEBUG", "INFO" (the default), "WARN" or "ERROR".
	LogLevel slog.Level `toml:"log_level"`
	// TLS is the certificate for `listen`.
	TLS TLS `toml:"tls,omitempty"`
}

// Validate implements configfile.Validator.
func (o Ops) Validate() error {
	return errors.Join(CheckListen("ops.listen", o.Listen), o.TLS.Check("ops.tls"))
}

// CheckListen validates the listening address under a key.
func CheckListen(key, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("%s is %q, and must be host:port, such as \"127.0.0.1:9100\"", key, address)
	}
	return nil
}

// Indicator converts a condition to a gauge's value, 1 or 0.
func Indicator(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
