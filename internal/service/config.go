// Package service is what Trestle's long-running programs have in common: one validated TOML file,
// structured logs, metrics, health checks and a graceful stop.
package service

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/protocol"
)

// Validator is a configuration that can say what is wrong with it.
type Validator interface {
	Validate() error
}

// LoadTOML reads a file over whatever defaults config holds, and validates the result.
func LoadTOML(path string, config Validator) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	return ParseTOML(path, text, config)
}

// ParseTOML is LoadTOML for text that is already in memory. An unknown key is an error, since a
// misspelt limit would otherwise be ignored.
func ParseTOML(name string, text []byte, config Validator) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(config)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown key %q", name, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("%s:%d: %w", name, line, err)
	}
	if err == nil {
		err = config.Validate()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// Resolve makes each relative path relative to the folder of the file that named it,
// so that a configuration means the same from any working directory.
func Resolve(configPath string, paths ...*string) {
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(filepath.Dir(configPath), *path)
		}
	}
}

// LoadDeployment reads the public deployment file.
func LoadDeployment(path string) (protocol.Deployment, error) {
	var deployment protocol.Deployment
	err := LoadTOML(path, &deployment)
	return deployment, err
}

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
	// Listen serves /metrics, /healthz, /readyz and /debug/pprof. Keep it off the public network.
	Listen   string     `toml:"listen"`
	LogLevel slog.Level `toml:"log_level"`
	TLS      TLS        `toml:"tls,omitempty"`
}

// Validate implements Validator.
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
