package configfile

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"trestle.example/trestle/internal/plumbing/fsutil"
)

// urlKeys are the settings whose URLs can hold a password or an API key.
var urlKeys = []string{"urls", "url", "database", "webhook"}

// revealURLs replaces each such URL that is written "env:NAME" or "file:PATH" with what that variable or file holds.
func revealURLs(configPath, key string, value reflect.Value) (err error) {
	switch value.Kind() {
	case reflect.Pointer:
		return revealURLs(configPath, key, value.Elem())
	case reflect.Struct:
		for field, inner := range value.Fields() {
			if field.IsExported() || field.Anonymous {
				name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
				err = errors.Join(err, revealURLs(configPath, name, inner))
			}
		}
	case reflect.Slice:
		for i := range value.Len() {
			err = errors.Join(err, revealURLs(configPath, key, value.Index(i)))
		}
	case reflect.Map:
		for name, inner := range value.Seq2() {
			changed := reflect.New(inner.Type()).Elem()
			changed.Set(inner)
			err = errors.Join(err, revealURLs(configPath, "", changed))
			value.SetMapIndex(name, changed)
		}
	case reflect.String:
		source, isFile := strings.CutPrefix(value.String(), "file:")
		if !slices.Contains(urlKeys, key) || !isFile && !strings.HasPrefix(source, fsutil.FromEnvironment) {
			return nil
		}
		Resolve(configPath, &source)
		url, err := fsutil.ReadSecretText(source)
		if err == nil && url == "" {
			err = fmt.Errorf("%s is empty", source)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		value.SetString(url)
	}
	return err
}
