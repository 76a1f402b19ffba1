package reference

import (
	"fmt"
	"go/ast"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const module = "trestle.example/trestle/"

// sharedTables are the types that several files have, with the headings under which settings.md describes each once.
var sharedTables = map[string]string{
	"keys.Config": "Keys", "reading.KeyFile": "Keys", "service.TLS": "TLS", "service.Ops": "Ops", "payments.FeeSchedule": "Fees",
}

// setting is one field of a struct, which a file may have in several tables, as it has ashgrove.urls and brindle.urls.
type setting struct {
	field          string
	keys, defaults []string
	meaning        string
}

// settings tabulates the keys of a TOML file, given a struct that holds its defaults. A field's comment is its meaning.
func (s source) settings(defaults any) (string, error) {
	var found []*setting
	if err := s.collect(reflect.ValueOf(defaults), "", &found); err != nil {
		return "", err
	}
	var rows [][]string
	for _, one := range found {
		rows = append(rows, []string{quoted(one.keys...), quoted(slices.Compact(one.defaults)...), one.meaning})
	}
	return table([]string{"Setting", "Default", "Meaning"}, rows)
}

func (s source) collect(value reflect.Value, prefix string, found *[]*setting) error {
	meanings, err := s.meanings(value.Type())
	if err != nil {
		return err
	}
	for field, content := range value.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if key == "-" || key == "" && !field.Anonymous {
			continue
		}
		inner, isTable := tableOf(content)
		heading := sharedTables[inner.Type().String()]
		one := setting{field: value.Type().String() + "." + field.Name, meaning: meanings[field.Name]}
		name, standard := prefix+key, ""
		switch {
		case field.Anonymous:
			err = s.collect(content, prefix, found)
		case isTable && heading == "" && field.Type.Kind() == reflect.Slice:
			err = s.collect(inner, "[["+name+"]] ", found)
		case isTable && heading == "":
			err = s.collect(inner, name+".", found)
		default:
			if isTable && one.meaning != "" {
				name, one.meaning = "["+name+"]", fmt.Sprintf("%s See [%s](#%s).", one.meaning, heading, strings.ToLower(heading))
			} else if field.Type.Kind() == reflect.Map && field.Type.Elem().Kind() == reflect.Struct {
				name = "[" + name + ".NAME]"
			} else {
				standard, err = literal(content)
			}
			at := slices.IndexFunc(*found, func(other *setting) bool { return other.field == one.field })
			if at < 0 {
				at, *found = len(*found), append(*found, &one)
			}
			(*found)[at].keys, (*found)[at].defaults = append((*found)[at].keys, name), append((*found)[at].defaults, standard)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// tableOf returns the struct that a field holds, points to or lists, and whether a file writes that as a table.
// A list that has a default is shown whole instead.
func tableOf(value reflect.Value) (reflect.Value, bool) {
	if kind := value.Kind(); (kind == reflect.Pointer || kind == reflect.Slice) && value.IsNil() {
		value = reflect.Zero(value.Type().Elem())
	}
	_, isText := reflect.PointerTo(value.Type()).MethodByName("UnmarshalText")
	return value, value.Kind() == reflect.Struct && !isText
}

// literal writes a default as a file would, and nothing for a zero.
func literal(value reflect.Value) (string, error) {
	if value.IsZero() {
		return "", nil
	}
	var text strings.Builder
	err := toml.NewEncoder(&text).SetTablesInline(true).Encode(map[string]any{"x": value.Interface()})
	written := strings.ReplaceAll(strings.TrimSpace(strings.TrimPrefix(text.String(), "x = ")), "'", `"`)
	return regexp.MustCompile(`(h)0m0s"|(m)0s"`).ReplaceAllString(written, `$1$2"`), err
}

// meanings returns the descriptions of a struct's fields, by name.
func (s source) meanings(kind reflect.Type) (map[string]string, error) {
	specs, err := s.specs(strings.TrimPrefix(kind.PkgPath(), module) + "/*.go")
	meanings := map[string]string{}
	for _, spec := range specs {
		if declared, is := spec.(*ast.TypeSpec); is && declared.Name.Name == kind.Name() {
			for _, field := range declared.Type.(*ast.StructType).Fields.List {
				for _, name := range field.Names {
					meanings[name.Name] = description(name.Name, field.Doc, field.Comment)
				}
			}
		}
	}
	return meanings, err
}
