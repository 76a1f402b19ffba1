// Package configfile reads and validates TOML files. It is apart from package service so that the client library
// can use it without linking a server.
package configfile

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

// Validator is a configuration that can check itself.
type Validator interface {
	Validate() error
}

// Load reads a file over whatever defaults config holds, and validates the result.
func Load(path string, config Validator) error {
	text, err := fsutil.ReadText(path)
	if err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	return Parse(path, text, config)
}

// Parse is Load for text that is already in memory. An unknown key is an error, since a
// misspelt limit would otherwise be ignored.
func Parse(name string, text []byte, config Validator) error {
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
		err = revealURLs(name, "", reflect.ValueOf(config))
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
		if *path != "" && !filepath.IsAbs(*path) && !strings.HasPrefix(*path, fsutil.FromEnvironment) {
			*path = filepath.Join(filepath.Dir(configPath), *path)
		}
	}
}

// LoadDeployment reads the public deployment file.
func LoadDeployment(path string) (protocol.Deployment, error) {
	var deployment protocol.Deployment
	err := Load(path, &deployment)
	return deployment, err
}
